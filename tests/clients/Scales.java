// Prints numerics whose scale changes after the driver has stopped asking for descriptions.

import java.math.BigDecimal;
import java.sql.*;

public class Scales {
    public static void main(String[] arguments) throws Exception {
        try (Connection connection = DriverManager.getConnection(arguments[0], "analyst", "");
                Statement writer = connection.createStatement();
                PreparedStatement bound = connection.prepareStatement("SELECT x FROM (SELECT ? AS x) z");
                PreparedStatement stored = connection.prepareStatement("SELECT kg FROM scales WHERE kg > ?")) {
            for (String kg : new String[] {"1.5", "1.125"}) {
                int scale = new BigDecimal(kg).scale();
                writer.execute("CREATE OR REPLACE TABLE scales AS SELECT " + kg + "::numeric(9, " + scale + ") AS kg");
                bound.setBigDecimal(1, new BigDecimal(kg));
                stored.setInt(1, 0);
                for (int run = 0; run < 8; run++) {
                    for (PreparedStatement query : new PreparedStatement[] {bound, stored}) {
                        try (ResultSet rows = query.executeQuery()) {
                            rows.next();
                            System.out.println(rows.getObject(1));
                        }
                    }
                }
            }
            writer.execute("DROP TABLE scales");
        }
    }
}
