// Reads a table through a prepared statement, before and after another session replaces it.

import java.sql.*;

public class Replaced {
    public static void main(String[] arguments) throws Exception {
        try (Connection reader = DriverManager.getConnection(arguments[0], "analyst", "");
                Connection writer = DriverManager.getConnection(arguments[0], "analyst", "");
                PreparedStatement query = reader.prepareStatement("SELECT kg FROM weights WHERE id = ?")) {
            for (String kg : new String[] {"42::bigint", "42.5::float8"}) {
                writer.createStatement().execute("CREATE OR REPLACE TABLE weights AS SELECT 1 AS id, " + kg + " AS kg");
                // From the fifth run on, the driver asks for binary rows and for no description.
                for (int run = 0; run < 8; run++) {
                    query.setInt(1, 1);
                    try (ResultSet rows = query.executeQuery()) {
                        rows.next();
                        System.out.println(rows.getDouble(1));
                    }
                }
            }
            writer.createStatement().execute("DROP TABLE weights");
        }
    }
}
