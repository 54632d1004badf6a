"""Random histories of schemas, roles, grants and renames, by several users.

Every table has its own rows, so a name that finds the wrong relation gives a wrong answer. The
statements avoid the differences that docs/schemas.md lists: each DROP says CASCADE or RESTRICT, a
view's author first reads its query, and a role is dropped only after DROP OWNED.
"""

import itertools
import random

ADMIN = "boss"
USERS = ["ann", "ben", "cat"]
GROUPS = ["red", "blue"]
ROLES = USERS + GROUPS
SCHEMAS = ["public", "ann", "ben", "lab", '"a.b"']
NAMES = {"r": ["t", "u", '"a.t"'], "v": ["v", "w"]}
SETUP = [
    *(f"CREATE USER {user} PASSWORD '{user}'" for user in USERS),
    *(f"CREATE ROLE {group}" for group in GROUPS),
    "CREATE SCHEMA IF NOT EXISTS public",
    f"ALTER SCHEMA public OWNER TO {ADMIN}",
    "GRANT USAGE ON SCHEMA public TO PUBLIC",
    "GRANT TEMP ON DATABASE pivotwell TO PUBLIC",
    "REVOKE CREATE ON DATABASE pivotwell FROM PUBLIC",
    "CREATE SCHEMA AUTHORIZATION ann",
    "CREATE SCHEMA AUTHORIZATION ben",
    "CREATE SCHEMA lab AUTHORIZATION red",
    "GRANT USAGE ON SCHEMA ann, lab TO PUBLIC",
    "GRANT red TO cat",
]
TEARDOWN = [
    f"DROP SCHEMA IF EXISTS {', '.join(SCHEMAS)} CASCADE",
    f"ALTER DEFAULT PRIVILEGES REVOKE ALL ON TABLES FROM PUBLIC, {', '.join(ROLES)}",
    f"REVOKE ALL ON DATABASE pivotwell FROM {', '.join(ROLES)} CASCADE",
    *(f"DROP OWNED BY {role} CASCADE" for role in ROLES),
    f"DROP ROLE {', '.join(ROLES)}",
]

_OF_USERS = "n.nspname NOT LIKE 'pg%' AND n.nspname NOT IN ('system', 'information_schema')"
RELATIONS = f"""
    SELECT n.nspname::text, c.relname::text, c.relkind::text, pg_get_userbyid(c.relowner)::text,
           obj_description(c.oid, 'pg_class'), c.relacl::text[]
    FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE {_OF_USERS}"""
_EACH_ROLE = f"""(VALUES {", ".join(f"('{role}')" for role in ROLES)}) AS r (name)"""
RIGHTS = [
    f"""SELECT n.nspname::text, c.relname::text, r.name,
               has_table_privilege(r.name, c.oid, 'select'),
               has_table_privilege(r.name, c.oid, 'insert with grant option, truncate'),
               has_column_privilege(r.name, c.oid, 'a', 'select'),
               has_any_column_privilege(r.name, c.oid, 'insert')
        FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace, {_EACH_ROLE}
        WHERE {_OF_USERS} AND c.relkind <> 'i'""",
    f"""SELECT n.nspname::text, pg_get_userbyid(n.nspowner)::text, r.name,
               has_schema_privilege(r.name, n.oid, 'usage'),
               has_schema_privilege(r.name, n.oid, 'create')
        FROM pg_namespace n, {_EACH_ROLE} WHERE {_OF_USERS}""",
    f"""SELECT r.name, pg_has_role(r.name, 'red', 'member'),
               has_database_privilege(r.name, 'pivotwell', 'create') FROM {_EACH_ROLE}""",
]


class History:
    """Draws statements. It leans towards relations that exist, and towards their owners."""

    def __init__(self, seed: int):
        self._random = random.Random(seed)
        self._values = itertools.count()
        self._relations: list[tuple] = []
        self._user = ADMIN

    def next(self, relations: list[tuple]) -> tuple[str, str]:
        """A user and a statement, given the rows of RELATIONS."""
        self._relations, self._user = relations, self._pick([*USERS, *USERS, ADMIN])
        forms = {
            self._create_table: 10,
            self._create_view: 8,
            self._select: 25,
            self._write: 7,
            self._grant_on_relation: 22,
            self._grant_on_others: 10,
            self._membership: 5,
            self._alter_relation: 10,
            self._swap_columns: 2,
            self._drop_relation: 2,
            self._schema: 4,
            self._session: 5,
            self._owned: 0.5,
        }
        sql = self._random.choices(list(forms), list(forms.values()))[0]()
        return self._user, sql

    def _pick(self, options: list):
        return self._random.choice(options)

    def _sometimes(self, text: str, chance: float = 0.3) -> str:
        return text if self._random.random() < chance else ""

    def _mostly_by(self, user: str, chance: float = 0.6) -> None:
        if user in [*USERS, ADMIN] and self._random.random() < chance:
            self._user = user

    def _new_name(self, kind: str) -> str:
        return self._sometimes(f"{self._pick(SCHEMAS)}.", 0.5) + self._pick(NAMES[kind])

    def _relation(self, kinds: str = "rv", by_owner: float = 0) -> str:
        existing = [row for row in self._relations if row[2] in kinds]
        if not existing or self._random.random() < 0.1:
            return self._new_name(self._pick(list(kinds)))
        schema, name, _, owner, *_ = self._pick(existing)
        self._mostly_by(owner, by_owner)
        return self._sometimes(f'"{schema}".', 0.8) + f'"{name}"'

    def _row(self) -> str:
        return f"{next(self._values)} AS a, {next(self._values)} AS b"

    def _create_table(self) -> str:
        table, name = f"{self._sometimes('TEMP', 0.08)} TABLE", self._new_name("r")
        empty = self._sometimes(f"CREATE {table} IF NOT EXISTS {name} (a int, b int)", 0.15)
        return empty or f"CREATE {table} {name} AS SELECT {self._row()}"

    def _create_view(self) -> str:
        query = f"SELECT a, {self._pick(['b', 'b', 'a AS b'])} FROM {self._relation(by_owner=0.5)}"
        query += self._sometimes(f" UNION ALL SELECT * FROM {self._relation()}")
        return f"{query}; CREATE VIEW {self._new_name('v')} AS {query}"

    def _select(self) -> str:
        one, other = self._relation(), self._relation()
        return self._pick(
            [
                f"SELECT * FROM {one}",
                f"SELECT a FROM {one}",
                f"SELECT count(*) FROM {one}",
                f"SELECT a FROM {one} ORDER BY b",
                f"SELECT a FROM (SELECT * FROM {one}) AS s",
                f"SELECT x.a FROM {one} x LEFT JOIN {other} y USING ({self._pick(['a', 'b'])})",
                f"WITH t AS (SELECT a FROM {one}) SELECT a FROM t UNION ALL SELECT a FROM {other}",
            ]
        )

    def _write(self) -> str:
        table = self._relation("r", by_owner=0.2)
        return self._pick(
            [
                f"INSERT INTO {table} SELECT {self._row()}",
                f"INSERT INTO {table} (a) VALUES ({next(self._values)})",
                f"TRUNCATE {table}",
            ]
        )

    def _grant(self, what: str) -> str:
        whom = self._pick([*ROLES, "PUBLIC"])
        if self._random.random() < 0.7:
            return f"GRANT {what} TO {whom} {self._sometimes('WITH GRANT OPTION', 0.5)}"
        option, cascade = self._sometimes("GRANT OPTION FOR", 0.2), self._sometimes("CASCADE", 0.5)
        return f"REVOKE {option} {what} FROM {whom} {cascade}"

    def _grant_on_relation(self) -> str:
        privileges = ["SELECT", "SELECT", "ALL", "INSERT, TRUNCATE", "SELECT (a)", "INSERT (a)"]
        return self._grant(f"{self._pick(privileges)} ON {self._relation(by_owner=0.4)}")

    def _grant_on_others(self) -> str:
        schema = self._pick(SCHEMAS)
        self._mostly_by(self._pick([schema, ADMIN]))
        if self._random.random() < 0.15:
            scope = self._sometimes(f"IN SCHEMA {schema}", 0.7)
            return f"ALTER DEFAULT PRIVILEGES {scope} {self._grant('SELECT ON TABLES')}"
        on_schema = f"{self._pick(['USAGE', 'CREATE', 'ALL'])} ON SCHEMA {schema}"
        on_database = f"{self._pick(['CREATE', 'CREATE', 'TEMP'])} ON DATABASE pivotwell"
        on_tables = f"SELECT ON ALL TABLES IN SCHEMA {schema}"
        return self._grant(self._pick([on_schema, on_schema, on_schema, on_database, on_tables]))

    def _membership(self) -> str:
        self._mostly_by(ADMIN)
        group, member = self._pick([*GROUPS, *ROLES]), self._pick(ROLES)
        grant = f"GRANT {group} TO {member} {self._sometimes('WITH ADMIN OPTION')}"
        return self._pick([grant, f"REVOKE {group} FROM {member}", f"REVOKE {group} FROM {member}"])

    def _alter_relation(self) -> str:
        kind = self._pick(["r", "v"])
        noun, name = {"r": "TABLE", "v": "VIEW"}[kind], self._relation(kind, by_owner=0.6)
        return self._pick(
            [
                f"ALTER {self._pick(['TABLE', noun])} {name} RENAME TO {self._pick(NAMES[kind])}",
                f"ALTER {noun} {name} SET SCHEMA {self._pick(SCHEMAS)}",
                f"ALTER {noun} {name} OWNER TO {self._pick(ROLES)}",
                f"COMMENT ON {noun} {name} IS 'note {next(self._values)}'",
            ]
        )

    def _swap_columns(self) -> str:
        table, steps = self._relation("r", by_owner=0.8), ["a TO c", "b TO a", "c TO b"]
        return "; ".join(f"ALTER TABLE {table} RENAME COLUMN {step}" for step in steps)

    def _drop_relation(self) -> str:
        kind, behaviour = self._pick(["r", "v"]), self._pick(["CASCADE", "RESTRICT"])
        noun, name = {"r": "TABLE", "v": "VIEW"}[kind], self._relation(kind, by_owner=0.4)
        return f"DROP {noun} {self._sometimes('IF EXISTS')} {name} {behaviour}"

    def _schema(self) -> str:
        self._mostly_by(ADMIN, 0.4)
        schema, role = self._pick(SCHEMAS), self._pick(ROLES)
        return self._pick(
            [
                f"CREATE SCHEMA {self._sometimes('IF NOT EXISTS')} {schema}",
                f"CREATE SCHEMA {schema} AUTHORIZATION {role}",
                f"ALTER SCHEMA {schema} RENAME TO {self._pick(SCHEMAS)}",
                f"ALTER SCHEMA {schema} OWNER TO {role}",
                f"DROP SCHEMA {schema} {self._sometimes('CASCADE')}",
            ]
        )

    def _session(self) -> str:
        path = self._random.sample([*SCHEMAS, '"$user"', "pg_temp"], self._pick([1, 3, 5]))
        return self._pick(
            [
                f"SET search_path = {', '.join(path)}",
                f"SET search_path = {', '.join(path)}",
                f"SET ROLE {self._pick(ROLES)}",
                "RESET ROLE",
                "DISCARD TEMP",
            ]
        )

    def _owned(self) -> str:
        self._mostly_by(ADMIN)
        role, other = self._random.sample(ROLES, 2)
        return self._pick([f"REASSIGN OWNED BY {role} TO {other}", f"DROP OWNED BY {role} CASCADE"])
