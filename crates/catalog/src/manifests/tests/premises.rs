//! What a transaction's changes of names rest on, whatever is renamed meanwhile.

use super::concurrent::{finish, prepare_in};
use super::*;
use crate::{
    DirectoryChange, FullNames, QualifiedName, Reading, Reads, Table, View, WrittenName,
    is_conflict,
};

fn full(name: &str) -> QualifiedName {
    QualifiedName::from_text(name)
}

fn rename(catalog: &Catalog, name: &str, to: &str) -> Result<()> {
    let change = DirectoryChange::MoveRelation { name: full(name), to: full(to) };
    catalog.change_directory([change]).map(drop)
}

fn drop_table(catalog: &Catalog, name: &str) {
    catalog.drop_tables(&[name.into()], false).unwrap();
}

fn creation(name: &str, like: &Table) -> Change {
    let definition = TableDefinition::stored(name.into(), like.definition.schema.clone());
    Change::Create { definition, layout: Box::default(), replace: false, keeps_copies: false }
}

fn create_view(catalog: &Catalog, name: &str, over: &[&str]) -> Result<()> {
    let view = View::new(String::new(), String::new(), Schema::empty().into(), Reads::new());
    let named = over.iter().map(|it| (WrittenName { schema: None, name: (*it).into() }, full(it)));
    catalog.create_view(full(name), view, FullNames::from_iter(named), true)
}

/// A transaction whose query has handed out the rows of `table`.
fn reader_of(catalog: &Catalog, table: &Table) -> Catalog {
    let own = catalog.begin(Scope::Several);
    own.note_query([table].into_iter(), Reading::Rows, catalog.revision());
    own
}

fn state_of_commit(own: &Catalog) -> Option<SqlState> {
    own.commit(&Commit::default()).err().map(|it| it.state)
}

#[test]
fn no_rename_lets_a_transaction_drop_rows_that_its_query_missed() {
    for (renames_itself, has_missed_rows) in itertools::iproduct!([false, true], [false, true]) {
        let folder = tempfile::tempdir().unwrap();
        let (catalog, table) = with_table(folder.path().join("catalog.db").to_str().unwrap());
        let own = reader_of(&catalog, &table);
        if has_missed_rows {
            commit(&catalog, Change::Append(table), &[3]).unwrap();
        }
        rename(if renames_itself { &own } else { &catalog }, "t", "old").unwrap();
        drop_table(&own, "old");
        let refusal = has_missed_rows.then_some(SqlState::SERIALIZATION_FAILURE);
        assert_eq!(state_of_commit(&own), refusal);
    }
}

#[test]
fn a_table_that_has_taken_the_name_of_the_one_that_was_read_is_not_dropped() {
    on_each_backend(|location| {
        let (catalog, table) = with_table(location);
        let own = reader_of(&catalog, &table);
        rename(&catalog, "t", "old").unwrap();
        commit(&catalog, creation("t", &table), &[3]).unwrap();
        drop_table(&own, "t");
        assert_eq!(state_of_commit(&own), Some(SqlState::SERIALIZATION_FAILURE));
    });
}

#[test]
fn a_query_of_a_table_under_its_new_name_is_no_read_of_the_one_that_had_that() {
    on_each_backend(|location| {
        let (catalog, table) = with_table(location);
        commit(&catalog, creation("staged", &table), &[3]).unwrap();
        let own = catalog.begin(Scope::Several);
        drop_table(&own, "t");
        rename(&own, "staged", "t").unwrap();
        let read = own.existing_table("t").unwrap();
        own.note_query([&*read].into_iter(), Reading::Rows, catalog.revision());
        assert_eq!(state_of_commit(&own), None);
    });
}

#[test]
fn a_name_that_a_write_has_read_can_be_given_up_and_used_again() {
    on_each_backend(|location| {
        let (catalog, table) = with_table(location);
        create_view(&catalog, "v", &[]).unwrap();
        let own = catalog.begin(Scope::Several);
        let as_of = AsOf { revision: catalog.revision(), directory: catalog.directory().unwrap() };
        let source = crate::WriteSource { table: table.clone(), is_copied: false };
        let read = (vec![source], vec!["v".into()], as_of);
        own.write(Change::Append(table.clone()), vec![], Clone::clone, read).unwrap();
        rename(&own, "t", "old").and(rename(&own, "v", "w")).unwrap();
        drop_table(&own, "old");
        own.drop_views(&[full("w")], false).unwrap();
        create_view(&own, "v", &[]).unwrap();
        finish(&prepare_in(own, creation("t", &table), 3, [0, 0])).unwrap();
    });
}

#[test]
fn a_view_that_has_changed_since_a_write_read_it_is_not_dropped() {
    on_each_backend(|location| {
        let (catalog, table) = with_table(location);
        create_view(&catalog, "v", &[]).unwrap();
        let own = catalog.begin(Scope::Several);
        let as_of = AsOf { revision: catalog.revision(), directory: catalog.directory().unwrap() };
        create_view(&catalog, "v", &["t"]).unwrap();
        let read = (vec![], vec!["v".into()], as_of);
        own.write(Change::Append(table), vec![], Clone::clone, read).unwrap();
        assert!(is_conflict(&own.drop_views(&[full("v")], false).unwrap_err()));
    });
}

#[test]
fn views_close_no_circle_by_two_commits_or_by_a_rename() {
    on_each_backend(|location| {
        let (catalog, _) = with_table(location);
        create_view(&catalog, "a", &["t"]).and(create_view(&catalog, "b", &[])).unwrap();
        let own = catalog.begin(Scope::Several);
        create_view(&own, "a", &["b"]).and(create_view(&catalog, "b", &["a"])).unwrap();
        assert_eq!(state_of_commit(&own), Some(SqlState::SERIALIZATION_FAILURE));

        drop_table(&catalog, "t");
        for view in ["a", "b"] {
            let refusal = rename(&catalog, view, "t").unwrap_err();
            assert_eq!(refusal.state, SqlState::INVALID_OBJECT_DEFINITION);
        }
    });
}

#[test]
fn each_kind_of_name_is_bounded_and_the_longest_fit_either_database() {
    on_each_backend(|location| {
        let (catalog, _) = with_table(location);
        // Quotes are doubled, and chance keeps the database from compressing the name.
        let name = |bytes| -> String {
            (0..bytes)
                .map(|_| if rand::random() { '"' } else { rand::random_range('0'..='z') })
                .collect()
        };
        let change = |change| catalog.change_directory([change]).err().map(|it| it.state);
        let schema =
            |name| DirectoryChange::CreateSchema { name, owner: None, if_not_exists: false };
        let index = |name| {
            let (table, columns) = (full("t"), vec!["x".into()]);
            DirectoryChange::CreateIndex { name, table, columns, is_unique: false }
        };
        let longest = name(255);
        let moved = |name: String| {
            let to = QualifiedName::new(&longest, &name);
            DirectoryChange::MoveRelation { name: full("t"), to }
        };
        let renamed = DirectoryChange::RenameSchema { name: longest.clone(), to: name(256) };
        assert_eq!(change(schema(longest.clone())), None);
        for refused in [schema(name(256)), renamed, index(name(1025)), moved(name(1025))] {
            assert_eq!(change(refused), Some(SqlState::NAME_TOO_LONG));
        }
        assert_eq!([index(name(1024)), moved(name(1024))].map(change), [None, None]);
    });
}

#[test]
fn columns_that_could_not_be_read_back_are_refused_in_a_view_and_in_a_rewritten_table() {
    let folder = tempfile::tempdir().unwrap();
    let (catalog, table) = with_table(folder.path().join("catalog.db").to_str().unwrap());
    let deep = (0..70).fold(DataType::Int32, |inner, _| DataType::new_list(inner, true));
    let schema = Arc::new(Schema::new(vec![Field::new("x", deep, true)]));
    let view = View::new(String::new(), String::new(), schema.clone(), Reads::new());
    let refill = Change::Refill {
        old: table.version(),
        definition: TableDefinition::stored("t".into(), schema),
        layout: Layout::default(),
        reason: crate::Refill::Alter,
        changes: vec![],
    };
    let outcomes = [
        catalog.create_view(full("v"), view, FullNames::new(), false),
        commit(&catalog, refill, &[]),
    ];
    assert_eq!(outcomes.map(|it| it.unwrap_err().state), [SqlState::PROGRAM_LIMIT_EXCEEDED; 2]);
}
