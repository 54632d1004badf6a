import java.sql.*;

/** Prints what the driver learns of the keys and columns of the table `keyed`. */
public class Keys {
    public static void main(String[] args) throws Exception {
        try (Connection connection = DriverManager.getConnection(args[0])) {
            DatabaseMetaData about = connection.getMetaData();
            print(about.getPrimaryKeys(null, "public", "keyed"), "COLUMN_NAME", "KEY_SEQ", "PK_NAME");
            print(about.getIndexInfo(null, "public", "keyed", false, true),
                "INDEX_NAME", "NON_UNIQUE", "ORDINAL_POSITION", "COLUMN_NAME");
            print(about.getBestRowIdentifier(null, "public", "keyed", 0, true), "COLUMN_NAME");
            print(about.getColumns(null, "public", "keyed", "%"), "COLUMN_NAME", "IS_NULLABLE", "COLUMN_DEF");
            print(about.getImportedKeys(null, "public", "keyed"), "FK_NAME");
            print(about.getExportedKeys(null, "public", "keyed"), "FK_NAME");
            print(about.getTables(null, "public", "keyed%", null), "TABLE_NAME", "TABLE_TYPE");
        }
    }

    static void print(ResultSet rows, String... columns) throws SQLException {
        while (rows.next()) {
            for (String column : columns) System.out.print(rows.getString(column) + " ");
            System.out.println();
        }
        System.out.println("--");
    }
}
