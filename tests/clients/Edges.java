// Stores edge values, finds their rows and reads them back, before and after the driver has prepared.

import java.math.BigDecimal;
import java.sql.*;
import java.time.*;
import java.util.Arrays;
import java.util.UUID;

public class Edges {
    static final Object[][] VALUES = {
        {"int2", Short.MIN_VALUE, 7},
        {"int4", Integer.MIN_VALUE, 7L, new BigDecimal("2.5")},
        {"int8", Long.MAX_VALUE, 9007199254740993L, 2.5},
        {"float4", 0.1f, Float.NaN, Float.MIN_VALUE, 0.1},
        {"float8", 0.1f, Double.MAX_VALUE, Double.NEGATIVE_INFINITY, new BigDecimal("0.1")},
        {"numeric(20, 4)", new BigDecimal("1.00005"), new BigDecimal("1E+15"), Long.valueOf(-1), 0.1},
        {"numeric", new BigDecimal("1E-40"), new BigDecimal("1.50"), new BigDecimal("-1E+50")},
        {"boolean", true},
        {"text", "", "a'b\\c ?", "é😀", 'c'},
        {"char(3)", "a", "abc  "},
        {"bytea", new byte[] {}, new byte[] {0, 92, -1}},
        {"uuid", new UUID(-1, 1)},
        {"date", LocalDate.of(-43, 3, 15), LocalDate.of(12000, 1, 1), Date.valueOf("1582-10-04")},
        {"time", LocalTime.of(23, 59, 59, 999_999_000), LocalTime.MAX, Time.valueOf("10:00:01")},
        {"timestamp", LocalDateTime.of(1969, 12, 31, 23, 59, 59, 1_500), Timestamp.valueOf("2021-10-31 02:30:00.25"), LocalDate.of(1, 1, 1)},
        {"timestamptz", OffsetDateTime.of(1890, 1, 1, 0, 0, 0, 0, ZoneOffset.ofHours(-9)), Timestamp.valueOf("1890-01-01 00:00:00"), LocalDateTime.of(2021, 3, 28, 2, 30)},
        {"int8[]", new long[] {}, new long[] {Long.MIN_VALUE}, new Long[] {1L, null}},
        {"float8[]", new double[] {0.1, Double.NaN}},
        {"varchar[]", new String[] {"", null, "NULL", "a, \"b\\"}},
        {"bytea[]", new byte[][] {{}, {92}}},
        {"int4[][]", new int[][] {{1, 2}, {3, 4}}},
    };

    public static void main(String[] arguments) throws Exception {
        try (Connection connection = DriverManager.getConnection(arguments[0]);
                Statement plain = connection.createStatement()) {
            for (Object[] values : VALUES) {
                plain.execute("DROP TABLE IF EXISTS bound_edges; CREATE TABLE bound_edges (n INT, x " + values[0] + ")");
                String comment = " -- " + values[0];
                try (PreparedStatement store = connection.prepareStatement("INSERT INTO bound_edges VALUES (?, ?)" + comment);
                        PreparedStatement find = connection.prepareStatement("SELECT x, x = ? FROM bound_edges WHERE n = ?" + comment)) {
                    for (int n = 0; n < 2 * values.length; n++) {
                        Object value = n / 2 == 0 ? null : values[n / 2];
                        store.setInt(1, n);
                        store.setObject(2, value);
                        store.executeUpdate();
                        find.setObject(1, value);
                        find.setInt(2, n);
                        try (ResultSet rows = find.executeQuery()) {
                            rows.next();
                            System.out.println(values[0] + " " + shown(rows.getObject(1)) + " " + rows.getObject(2));
                        }
                    }
                }
            }
            plain.execute("DROP TABLE bound_edges");
            try (PreparedStatement open = connection.prepareStatement("SELECT current_date BETWEEN ? AND ?")) {
                open.setObject(1, LocalDate.MIN);
                open.setObject(2, LocalDateTime.MAX);
                ResultSet rows = open.executeQuery();
                System.out.println(rows.next() && rows.getBoolean(1));
            }
        }
    }

    static String shown(Object value) throws SQLException {
        return Arrays.deepToString(new Object[] {value instanceof Array array ? array.getArray() : value});
    }
}
