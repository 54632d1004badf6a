//! What each commit must obey, also as a member of a group or a gathered insert.

use pivotwell_snapshot::RowSet;

use super::concurrent::{finish, finish_together, prepare, prepare_in, with_key};
use super::*;
use crate::{
    Author, DirectoryChange, GrantAction, GrantChange, Object, Privilege, QualifiedName,
    QueryChange, QueryState, Table, UserChange, UserOptions, keys_conflict, not_gathered,
};

const LOCK_OUT: UserOptions = UserOptions { verifier: None, admin: None, can_log_in: Some(false) };

fn password(text: &str) -> UserOptions {
    UserOptions { verifier: Some(Some(text.into())), ..UserOptions::default() }
}

fn alter(catalog: &Catalog, name: &str, options: UserOptions) -> Result<()> {
    catalog.change_users(&UserChange::Alter { name: name.into(), options })
}

fn set_right(catalog: &Catalog, user: &str, action: GrantAction) {
    let (privileges, grantees) = (vec![Privilege::Insert], vec![user.into()]);
    let change = GrantChange { action, privileges, on_columns: vec![], grantees };
    let table = Object::Relation(QualifiedName::from_text("t"));
    catalog.change_directory([DirectoryChange::Grant(table, change)]).unwrap();
}

/// The users are no administrators, and may insert into `t`.
fn with_users<const N: usize>(
    location: &str,
    names: [&str; N],
) -> (Catalog, Arc<Table>, [Author; N]) {
    let (catalog, table) = with_table(location);
    let create = |name: &str, admin| {
        let options = UserOptions { admin: Some(admin), ..password("first") };
        catalog.change_users(&UserChange::Create { name: name.into(), options }).unwrap();
        Author {
            identity: catalog.users().unwrap().named(name).unwrap().identity(),
            verifier: None,
        }
    };
    create("root", true);
    let authors = names.map(|name| create(name, false));
    names.iter().for_each(|it| set_right(&catalog, it, GrantAction::Grant { with_option: false }));
    (catalog, table, authors)
}

fn begin_as(catalog: &Catalog, author: &Author) -> Catalog {
    let own = catalog.begin(Scope::Statement);
    own.act_as(author.identity.clone().into());
    own
}

fn insert_as(
    catalog: &Catalog,
    table: &Arc<Table>,
    author: &Author,
    part: u64,
) -> (Catalog, Commit) {
    let (own, commit) =
        prepare_in(begin_as(catalog, author), Change::Append(table.clone()), part, [0, 0]);
    (own, Commit { author: Some(author.clone()), ..commit })
}

fn states(outcomes: Vec<Result<()>>) -> Vec<Option<SqlState>> {
    outcomes.into_iter().map(|it| it.err().map(|error| error.state)).collect()
}

#[test]
fn a_granted_write_commits_and_a_refused_author_fails_no_other_member_of_the_group() {
    on_each_backend(|location| {
        let (catalog, table, [ada, bob, eve]) = with_users(location, ["ada", "bob", "eve"]);
        let inserts = [(&ada, 10), (&bob, 11), (&ada, 12), (&eve, 13), (&ada, 14), (&ada, 15)];
        let mut inserts = inserts.map(|(author, part)| insert_as(&catalog, &table, author, part));
        inserts[4].1.files.clear();
        alter(&catalog, "bob", LOCK_OUT).unwrap();
        set_right(&catalog, "eve", GrantAction::Revoke { only_option: false, cascade: false });
        let [locked_out, denied, broken] = [
            SqlState::INVALID_AUTHORIZATION,
            SqlState::INSUFFICIENT_PRIVILEGE,
            SqlState::INTERNAL_ERROR,
        ]
        .map(Some);
        let outcomes = states(finish_together(&catalog, &inserts));
        assert_eq!(outcomes, [None, locked_out, None, denied, broken, None]);
        assert_eq!(parts(&catalog)[0], [1, 2, 10, 12, 15]);
    });
}

#[test]
fn a_member_that_fails_while_the_group_is_saved_fails_alone() {
    on_each_backend(|location| {
        let (catalog, table) = with_table(location);
        let mut inserts = [10, 11, 12, 13]
            .map(|part| prepare(&catalog, Change::Append(table.clone()), part, [0, 0]));
        inserts[2].1.files.get_mut(&table.id).unwrap()[0].file.stored = None;
        let outcomes = states(finish_together(&catalog, &inserts));
        assert_eq!(outcomes, [None, None, Some(SqlState::INTERNAL_ERROR), None]);
        assert_eq!(parts(&catalog)[0], [1, 2, 10, 11, 13]);
    });
}

#[test]
fn an_edit_that_names_no_actor_needs_an_administrator() {
    on_each_backend(|location| {
        let (catalog, table, [ada]) = with_users(location, ["ada"]);
        let (own, commit) = prepare(&catalog, Change::Append(table), 10, [0, 0]);
        let refusal = own.commit(&Commit { author: Some(ada), ..commit }).unwrap_err();
        assert_eq!(refusal.state, SqlState::INSUFFICIENT_PRIVILEGE);
    });
}

#[test]
fn a_session_sets_its_own_password_only_if_it_knows_the_current_one() {
    on_each_backend(|location| {
        let (catalog, _, [mut ada]) = with_users(location, ["ada"]);
        let set = |author: &Author, text| {
            let own = begin_as(&catalog, author);
            alter(&own, "ada", password(text)).unwrap();
            own.commit(&Commit { author: Some(author.clone()), ..Commit::default() })
        };
        set(&ada, "second").unwrap();
        assert_eq!(set(&ada, "third").unwrap_err().state, SqlState::INSUFFICIENT_PRIVILEGE);
        ada.verifier = Some("second".into());
        set(&ada, "third").unwrap();
    });
}

#[test]
fn nologin_ends_earlier_sessions_also_if_it_is_lifted_at_once() {
    on_each_backend(|location| {
        let (catalog, _, [ada]) = with_users(location, ["ada"]);
        alter(&catalog, "ada", LOCK_OUT).unwrap();
        let locked_out = catalog.users().unwrap();
        assert!(locked_out.current(&locked_out.named("ada").unwrap().identity()).is_err());
        alter(&catalog, "ada", UserOptions { can_log_in: Some(true), ..LOCK_OUT }).unwrap();

        let users = Catalog::open(location).unwrap().users().unwrap();
        let refusal = users.current(&ada.identity).unwrap_err();
        assert_eq!(refusal.state, SqlState::INVALID_AUTHORIZATION);
        assert!(users.current(&users.named("ada").unwrap().identity()).is_ok());
    });
}

#[test]
fn gathered_inserts_commit_only_while_all_their_authors_may() {
    on_each_backend(|location| {
        let (catalog, table, authors) = with_users(location, ["ada", "bob"]);
        let gather = |part| {
            let members = authors.iter().map(|author| {
                let (own, append) = (begin_as(&catalog, author), Change::Append(table.clone()));
                own.write(append, vec![], Clone::clone, Default::default()).unwrap();
                (own, Some(author.clone()), None)
            });
            let (own, commit) = prepare(&catalog, Change::Append(table.clone()), part, [0, 0]);
            (own, Commit { gathered: members.collect(), ..commit })
        };
        let [early, late] = [10, 11].map(gather);
        finish(&early).unwrap();
        alter(&catalog, "bob", LOCK_OUT).unwrap();
        assert_eq!(finish(&late), Err(not_gathered()));
        assert_eq!(parts(&catalog)[0], [1, 2, 10]);
    });
}

#[test]
fn each_member_of_a_group_settles_its_own_writes_in_the_history() {
    on_each_backend(|location| {
        let (catalog, table) = with_key(location, Field::new("x", DataType::Int32, true));
        let mut inserts = [(10, [1, 2]), (11, [3, 4]), (12, [4, 5]), (13, [7, 8])]
            .map(|(part, keys)| prepare(&catalog, Change::Append(table.clone()), part, keys));
        let terms = inserts.each_mut().map(|(own, commit)| {
            let term = commit.term.take().unwrap();
            own.note_uncommitted(term);
            let end = QueryChange::End { totals: Default::default(), error: None };
            catalog.record_now(term, end).map(|()| term).unwrap()
        });
        finish_together(&catalog, &inserts);
        catalog.close_silent_epochs(&catalog.signs_of_life().unwrap()).unwrap();
        let states = terms.map(|it| catalog.query(it.query).unwrap().unwrap().state);
        use QueryState::{Failed, Finished};
        assert_eq!(states, [Finished, Finished, Failed, Finished]);
    });
}

#[test]
fn no_member_of_a_group_adds_files_during_anothers_turn_and_a_commit_ends_its_turn() {
    on_each_backend(|location| {
        let (catalog, table) = with_key(location, Field::new("x", DataType::Int32, true));
        let insert = |part, keys| prepare(&catalog, Change::Append(table.clone()), part, keys);
        finish(&insert(10, [1, 2])).unwrap();
        let update = |part| {
            let files = catalog.manifests().unwrap().tables[&table.id].files.clone();
            let change = Change::Modify {
                table: table.clone(),
                privileges: vec![],
                sets_keys: false,
                deleted: RowSet::from_iter([files.positions().start]),
                snapshot: TableSnapshot::inline(files, Default::default()),
            };
            prepare(&catalog, change, part, [1, 1])
        };
        let writes = [
            insert(11, [11, 12]),
            insert(12, [13, 14]),
            update(13),
            insert(14, [15, 16]),
            insert(15, [17, 18]),
            update(16),
        ];
        assert!(writes[3].0.take_turn(Duration::from_secs(60)).unwrap());
        assert!(!writes[2].0.take_turn(Duration::from_secs(60)).unwrap());
        let outcomes = finish_together(&catalog, &writes);
        assert_eq!(outcomes[..3], [(); 3].map(|()| Err(keys_conflict())));
        assert_eq!(outcomes[3..], [Ok(()), Ok(()), Ok(())]);
    });
}

#[test]
fn a_write_whose_files_do_not_commit_keeps_its_manifest() {
    on_each_backend(|location| {
        let (catalog, table) = with_table(location);
        let undone = WriteId { number: 8, ..WRITE };
        let mut files = written(&[3]);
        files[0].file.stored.as_mut().unwrap().id.write = undone;
        let row_order = Default::default();
        let target = TableTarget {
            write: undone,
            table: "t".into(),
            copies: 1,
            row_order,
            sample_rows: None,
        };
        catalog.manifest_store().hold(&[(target, files)]).unwrap();

        let (own, mut commit) = prepare(&catalog, Change::Append(table), 4, [0, 0]);
        commit.writes.push(Checked { write: undone, ..commit.writes[0] });
        own.commit(&commit).unwrap();
        let manifests = catalog.manifests().unwrap();
        assert!(manifests.files.get(FileId { write: undone, part: 3 }).is_some());
    });
}
