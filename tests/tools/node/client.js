// Uses node-postgres, and prints what it learns.
import pg from "pg";

const pool = new pg.Pool({ max: 2 });
await pool.query("CREATE TABLE notes (id int PRIMARY KEY, tags text[], body jsonb, at timestamptz)");
const note = [1, ["a", 'b "c"'], { n: 1 }, new Date("2026-01-02T03:04:05Z")];
await pool.query({ name: "add", text: "INSERT INTO notes VALUES ($1, $2, $3, $4)" }, note);
const again = await pool.query("INSERT INTO notes (id) VALUES ($1)", [1]).catch((error) => error.code);
await pool.end();

const client = new pg.Client();
await client.connect();
const { rows } = await client.query("SELECT * FROM notes WHERE id = ANY ($1)", [[1, 2]]);
await client.end();
console.log(JSON.stringify({ again, rows }));
