import java.math.BigDecimal;
import java.sql.*;
import java.time.*;
import java.util.*;
import org.postgresql.PGConnection;

/** Uses the JDBC driver as a BI tool does, and prints each thing that it learns on one line. */
public class Jdbc {
    public static void main(String[] arguments) throws Exception {
        try (Connection connection = DriverManager.getConnection(arguments[0], "ada", "")) {
            browse(connection.getMetaData());
            bind(connection);
            fetch(connection);
            var csv = new java.io.StringWriter();
            String copy = "COPY (SELECT id, s FROM a WHERE id = 1) TO STDOUT (FORMAT csv)";
            connection.unwrap(PGConnection.class).getCopyAPI().copyOut(copy, csv);
            System.out.print("copy: " + csv);
            System.out.println("session: " + connection.getSchema() + " " + connection.isValid(5)
                + " " + connection.getTransactionIsolation());
        }
    }

    static void browse(DatabaseMetaData about) throws SQLException {
        System.out.println("product: " + about.getDatabaseProductName());
        print("catalogs", about.getCatalogs(), "TABLE_CAT");
        print("schemas", about.getSchemas(), "TABLE_SCHEM");
        String[] kinds = {"TABLE", "VIEW"};
        print("tables", about.getTables(null, "public", "b%", kinds), "TABLE_NAME", "TABLE_TYPE");
        print("columns", about.getColumns(null, "public", "types", "%i%"),
            "COLUMN_NAME", "TYPE_NAME", "ORDINAL_POSITION");
        print("price", about.getColumns(null, null, "types", "price"), "COLUMN_SIZE", "DECIMAL_DIGITS");
        print("keys", about.getPrimaryKeys(null, "public", "a"), "COLUMN_NAME");
        print("imported", about.getImportedKeys(null, "public", "a"), "FK_NAME");
        print("exported", about.getExportedKeys(null, "public", "a"), "FK_NAME");
        print("indexes", about.getIndexInfo(null, "public", "a", false, true), "INDEX_NAME");
        print("identifier", about.getBestRowIdentifier(null, "public", "a", 0, true), "COLUMN_NAME");
        print("functions", about.getFunctions(null, null, "date_trunc"), "FUNCTION_NAME");
        print("procedures", about.getProcedures(null, "public", "%"), "PROCEDURE_NAME");
        print("own types", about.getUDTs(null, "public", "%", null), "TYPE_NAME");
        print("types", about.getTypeInfo(), "TYPE_NAME");
        print("privileges", about.getTablePrivileges(null, "public", "a"), "TABLE_NAME");
        System.out.println("keywords: " + !about.getSQLKeywords().isEmpty());
        System.out.println("longest name: " + about.getMaxColumnNameLength());
    }

    /** From the sixth run on, the driver names the statement and asks for binary values. */
    static void bind(Connection connection) throws SQLException {
        String sql = "SELECT id, price, day, moment, tags FROM types WHERE price = ? AND day = ?"
            + " AND label = ? AND moment > ? AND id = ANY(?) AND flag = ? AND dbl < ?";
        var answers = new TreeSet<String>();
        try (PreparedStatement query = connection.prepareStatement(sql)) {
            for (int run = 0; run < 8; run++) {
                query.setBigDecimal(1, new BigDecimal("19.99"));
                query.setDate(2, java.sql.Date.valueOf("2024-02-29"));
                query.setString(3, "Hamburg");
                query.setTimestamp(4, Timestamp.valueOf("2024-01-01 00:00:00"));
                query.setArray(5, connection.createArrayOf("int4", new Integer[] {1, 3}));
                query.setBoolean(6, true);
                query.setDouble(7, 0.5);
                for (ResultSet row = query.executeQuery(); row.next(); ) {
                    answers.add(row.getInt(1) + " " + row.getBigDecimal(2) + " " + row.getDate(3) + " "
                        + row.getObject(4, LocalDateTime.class) + " "
                        + Arrays.toString((Object[]) row.getArray(5).getArray()));
                }
            }
            ResultSetMetaData shape = query.getMetaData();
            System.out.println("shape: " + shape.getColumnTypeName(2) + " " + shape.getScale(2)
                + " " + shape.getColumnTypeName(5) + " " + shape.isAutoIncrement(1));
        }
        System.out.println("bound: " + String.join(";", answers));
    }

    /** With a fetch size, the first rows of an endless result arrive, and the rest never does. */
    static void fetch(Connection connection) throws SQLException {
        connection.setAutoCommit(false);
        connection.setReadOnly(true);
        try (Statement statement = connection.createStatement()) {
            statement.setFetchSize(1000);
            ResultSet rows = statement.executeQuery("SELECT * FROM generate_series(1, 10000000000)");
            var seen = new HashSet<Long>();
            for (int count = 0; count < 25_000 && rows.next(); count++) seen.add(rows.getLong(1));
            System.out.println("fetched: " + seen.size());
        }
        connection.commit();
        connection.setAutoCommit(true);
    }

    static void print(String name, ResultSet rows, String... columns) throws SQLException {
        var lines = new ArrayList<String>();
        while (rows.next()) {
            var values = new ArrayList<String>();
            for (String column : columns) values.add(rows.getString(column));
            lines.add(String.join(" ", values));
        }
        System.out.println(name + ": " + String.join(";", lines));
    }
}
