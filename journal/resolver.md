# One resolver of names and rights

**This is a design. None of it is built or measured.** What it says of today's code was read from the code. Paths are under `crates/`.

## The problem

Six calls of DataFusion's `resolve_table_references` list a statement's tables, each with its own idea of a name.
That is safe only while `public` is the one schema with users' tables, and only administrators create anything.

| Call | Decides | Flaw | Replaced by |
|---|---|---|---|
| `coordinator/src/session/access.rs::check_reads` | Who may read | Passes every schema but `public`. | `resolve` itself |
| `access.rs::check_qualified` | `search_path` | Knows only whether `public` is in it. Does not rename `WITH` queries first. | `Directory::find` |
| `session/statement.rs::place` | Coordinator or cluster | Runs at parsing, with no catalog and no path. | `Resolved::place` |
| `session/stale_catalog.rs::takes_nothing_from` | What runs on a stale catalog | Compares printed names. | `resolve`, with `Directory::built_in` |
| `session/transaction/snapshot.rs::check_views` | Repeatable reads | Only `public`. Parses the views again. | Comparing `Resolved::uses` with the transaction's directory |
| `sql/src/tables.rs::names_in` | What is pinned | Only `public`. Drops the schema from the name. | `Resolved::tables` |

`dialect/src/views.rs` has a seventh walk, in `Finder` and `relations_of_view`. Flight's listing, in `session/apart.rs`, has the first flaw too.

## The types

The directory is plain data, in `protocol/src/directory.rs`, since `dialect` may not use `catalog`.

```rust
pub struct SchemaId(i64);
pub struct RoleId(i64);     // Today's user id. 0 is PUBLIC, and -1 the cluster itself.
pub struct RelationId(i64); // Survives a rename and CREATE OR REPLACE. `Table::id` does not survive the latter.

/// Names, owners, memberships and grants, of one moment. It has no statistics, so an INSERT leaves it alone.
pub struct Directory { /* private */ }
pub struct RelationEntry { id: RelationId, schema: SchemaId, name: String, owner: RoleId, kind: RelationKind }
pub enum RelationKind { Table { table: i64 }, View(Arc<ViewBody>), BuiltIn(BuiltIn) }
pub struct ViewBody { query: String, references: BTreeMap<WrittenName, Reference> /* and today's columns */ }
pub enum Reference { Bound(RelationId), Dropped { schema: SchemaId, name: String } }

pub enum Object { Schema(SchemaId), Relation(RelationId), Column(RelationId, FieldId) }
pub enum Privilege { Usage, Create, Select, Insert, Update, Delete, Truncate, Own }
/// Only `Directory::authorize` makes one. Pinning, writing and dropping take this, and never a name.
pub struct Authorized { relation: RelationId, privilege: Privilege, role: RoleId }

impl Directory {
    pub fn find(&self, who: &Identity, path: &SearchPath, name: &WrittenName) -> Result<RelationId>;
    pub fn authorize(&self, role: RoleId, relation: RelationId, privilege: Privilege) -> Result<Authorized>;
    /// For every listing: `pg_catalog`, `system` and Flight.
    pub fn visible(&self, role: RoleId) -> impl Iterator<Item = &RelationEntry>;
}

// dialect/src/bind/relations.rs
pub fn resolve(statement: &mut Statement, directory: &Directory, who: &Identity, path: &SearchPath) -> Result<Resolved>;
pub struct Resolved { pub uses: Vec<RelationUse>, pub target: Option<Target>, pub views: UsedViews }
pub struct RelationUse { pub right: Authorized, pub within: Option<RelationId>, pub is_hidden: bool }
pub enum Target { Existing(Authorized), New { schema: SchemaId, name: String } }
```

`resolve` runs before the binder, which needs the tables pinned. It renames `WITH` queries once, writes each name out in full,
and descends into views. It replaces `Finder`, and is the only walk that gives a name a meaning.

**It denies by default, in three ways.**

1. `authorize` needs an administrator, an owner or a grant. A built-in relation or table function declares who may read it, where
   it is defined. `is_built_in`, which passes any name that begins with `pg_`, goes.
2. A query is planned in a state that has only the relations resolved for that query. So a name that the walk misses does not exist.
   `views/sealed.rs::state_for` does that today for `public`, and passes every other schema on whole.
3. `Command::needs` is a `match` with no wildcard, in place of `is_for_everyone`. A new statement does not compile without its rights.

## Rules to keep

| Promise or habit | What ids would do to it | Rule |
|---|---|---|
| [Grants survive `CREATE OR REPLACE`](../docs/logins.md). | The table gets a new `Table::id`. | Grants name the `RelationId`. Replacing needs `Own`. |
| [A view works again once its table is back](../docs/sql.md). | It would name a dead id. | A drop leaves `Dropped`. A creation or rename to that name binds it again, in the same commit, if an administrator or the view's owner does it. |
| A view is read with its author's rights. | Today nothing in it is checked, as authors are administrators. | Check each reference as the owner, at each use. The reader's `search_path` never applies. |
| A view hides what its reader may not read. | | `is_hidden` still asks about the reader. Errors inside it, 42501 too, go through `conceal`. |
| Rights, views and tables are of one moment. | `Catalog::committed` reads three caches, and `pin_query` loops to make up for it. | Load the directory in one transaction. Pin by `Table::id`, and resolve again if one is gone. |
| Locking a user out needs no quorum. | | `withdraws_access` must cover revoking a role, a schema or a column. |

## Migration

One migration adds `schemas`, `relations`, `privileges` and `role_members`. It needs step 2 of [versioned tables](versioned-tables.md),
for Rust in a migration and for replicas of an older layout. Without that, recovering from an old replica would empty the new tables.

1. `public` gets `USAGE` for everybody, and `CREATE` for nobody.
2. A table's `RelationId` is its present id. Views take ids from the counter `tables`, in the order of their names.
3. Each row of `grants` becomes `Select` on that id. One whose name means nothing is dropped. `reads_all` stays a flag, for
   every schema but other sessions' temporary ones.
4. The cluster owns all existing relations. `views.owner` is only a name: its user may have been dropped, demoted or made again,
   and the view works all the same. Matching by name would break views, or give them to a stranger.
5. A view's references come from `relations_of_view`, not from `reads`, which may lack some. A missing table becomes `Dropped`.
   This needs the parser, so it goes in `upgrade_views`, after the names of `with_names_lowered` are settled.
   That runs at start-up and may fail with only a log line. So run it after a recovery too, and refuse a view that has no references yet.
   It must take no commit id: the catalog may be stale, and would part from its replicas.

Pitfalls in the catalog:

- `tables.name` is `UNIQUE` and `views.name` is the key. SQLite cannot drop either, and `migrations::tables` leaves a rebuilt table out of
  backups. So names live in `relations`, and the old columns hold the id as text. `has_more_copies` and `record_reads` query by name.
- Add the new tables to `WHOLE` in `replica_records.rs`, under the counters `views` and `users`, and `schemas` to `restore`'s test of emptiness.
  Creating or dropping a table must then raise `views`.
- A user's id is `Users::version` at the time of `apply`, and a commit applies its edits again. So the id can change between
  `CREATE ROLE` and `COMMIT`. Take it beforehand, as `new_table` does.
- A commit must check rights again. Add an `Edit::Require` for each `Authorized` that writes. It replaces the `require_admin` in `transaction.rs`.
- `Sent` sends each sandbox everything again after any change, and replicas get whole tables. So keep temporary relations in an overlay
  of the session's. Their files still need rows in `stored_tables`.
- An oid is a hash of a name (`pg_catalog/snapshot.rs`). Derive it from the id, so that a rename keeps it.

## Steps

Each merges by itself. Steps 1 to 5 change nothing that a user sees, and no schema can be created before they are all in.

| Step | Needs | Owns | Done when |
|---|---|---|---|
| 1. `Directory`, made from today's `Contents` | | `protocol/src/directory.rs`, `catalog/src/directory.rs` | It agrees with `may_read` on random grants. Names in a second schema are refused. |
| 2. `resolve` | 1 | `dialect/src/{bind/relations.rs,views.rs,views/}` | For all of `tests/sql`, it lists the tables that the bound plan scans. |
| 3. Queries use it | 2 | `coordinator/src/session/{access,request,statement,stale_catalog}.rs`, `request/`, `transaction/snapshot.rs`, `sql/src/{tables.rs,tables/remote*}` | The six calls are gone, and `clippy.toml` forbids the function. |
| 4. Listings use `visible` | 1 | `session/{pg_catalog*,apart.rs}`, `sql/src/{system*,tables/namespace.rs}` | No caller of `may_read` is left. |
| 5. Ids are stored | 1 | `catalog/src/{contents,users,views,uncommitted}.rs`, the migration, `session/view_upgrade.rs` | In `tests/upgrades` each user reads just what they did, also after a restore and a recovery. |
| 6. Definitions and writes take a `Target` | 3, 5 | `session/{definitions,views,writes,users}.rs`, `sql/src/tables/{ddl,create,creation,insertion}.rs` | `public_name` and both `is_public` are gone. |
| 7. Schemas, `search_path`, owners, roles | 4, 6 | New modules in `session`, and `variables.rs` | Random histories allow and refuse what PostgreSQL does, but for the rules above. |
| 8. Grants on columns | 7, and `FieldId` | `dialect/src/bind/{scope,expr,output}.rs` | `*`, `USING`, a whole row and `ORDER BY` each need their columns. |

Steps 2, 4 and 5 can be built side by side. Step 5 and step 5 of versioned tables both change `catalog/src/tables.rs` and
`replica_records.rs`, so land them in turn.

- **Step 2.** DataFusion lists table functions among tables, and `confine` takes away those that read files, inside views too. Keep that.
  Give a rewritten name its written one as an alias, and test `public.t.c` in a view whose table was renamed.
- **Step 3.** `TableKeys`, `Wanted::contested`, `Sent::tables` and `SentQuery::counted` go by the bare name. With `a.t` and `b.t`
  in one query, one would get the other's keys, and so a wrong answer. Key them by id. `TableServer` pins whatever name it is asked for:
  it should authorize the id again, since the sandbox runs users' input.
- **Step 3.** A prepared statement keeps its `Place` from parsing. It must be resolved at each execution, as its path and rights may have changed.
- **Step 8.** Record columns in the binder. The optimizer drops some that the statement names, and they need the right all the same.
