//! The functions that tell of the session and of the catalog.
//!
//! Only the coordinator knows them. Over constants they are folded before a query goes to workers.

mod bound;
mod privileges;

use arrow::datatypes::{DataType, Field};
use datafusion::common::ScalarValue;
use pivotwell_catalog::RelationKind;
use pivotwell_dialect::{CATALOG, Json, is_plain_numeric, quote_name};
use pivotwell_protocol::{Error, Result, SqlState};

use super::names::PG_CATALOG;
use super::snapshot::{Relation, Snapshot};
use super::tables::{PROCEDURES, Procedure, declared, procedure_oid, types};
use super::{definitions, keys, rights};
use crate::pg_types::postgres_type;
use crate::session::activity::SignalKind;
use crate::session::variables::{Assignment, SERVER_VERSION};

/// `(name or oid, 'regclass')`, and so for the other types of oids.
pub const OID_OF: &str = "__oid_of";
pub const NAME_OF: &str = "__name_of";
pub const SET_CONFIG: &str = "set_config";
pub const SET_CONFIG_IF_ANY_ROW: &str = "__set_config_if_any_row";
pub const TO_REGPROC: &str = "to_regproc";
const TYPE_OF: &str = "pg_typeof";

/// The names that SQL has for types, after those in `pg_type`.
const SQL_NAMES: [(&str, &str); 14] = [
    ("bool", "boolean"),
    ("int2", "smallint"),
    ("int4", "integer"),
    ("int4", "int"),
    ("int8", "bigint"),
    ("float4", "real"),
    ("float8", "double precision"),
    ("varchar", "character varying"),
    ("bpchar", "character"),
    ("time", "time without time zone"),
    ("timetz", "time with time zone"),
    ("timestamp", "timestamp without time zone"),
    ("timestamptz", "timestamp with time zone"),
    ("char", "\"char\""),
];

pub struct Function {
    pub name: &'static str,
    kernel: Kernel,
}

/// Computes one row.
#[derive(Clone, Copy)]
enum Kernel {
    Text(fn(&Call) -> Result<Option<String>>),
    Number(fn(&Call) -> Result<Option<i64>>),
    Truth(fn(&Call) -> Option<bool>),
    /// Of a privilege.
    Inquiry(fn(&Call) -> Result<Option<bool>>),
    Texts(fn(&Call) -> Vec<String>),
    /// These two have an effect, so they are never folded.
    Signal(SignalKind),
    Setting,
}

const fn text(name: &'static str, kernel: fn(&Call) -> Result<Option<String>>) -> Function {
    Function { name, kernel: Kernel::Text(kernel) }
}

const fn number(name: &'static str, kernel: fn(&Call) -> Result<Option<i64>>) -> Function {
    Function { name, kernel: Kernel::Number(kernel) }
}

const fn truth(name: &'static str, kernel: fn(&Call) -> Option<bool>) -> Function {
    Function { name, kernel: Kernel::Truth(kernel) }
}

#[rustfmt::skip]
static FUNCTIONS: &[Function] = &[
    text("current_user", user),
    text("current_role", user),
    text("session_user", |call| Ok(Some(call.snapshot.viewer.identity.name.clone()))),
    text("user", user),
    text("current_catalog", |_| Ok(Some(CATALOG.into()))),
    text("current_database", |_| Ok(Some(CATALOG.into()))),
    text("current_schema", |call| Ok(search_path(call).next())),
    Function { name: "current_schemas", kernel: Kernel::Texts(|call| {
        call.is_true(0).then(|| PG_CATALOG.into()).into_iter().chain(search_path(call)).collect()
    }) },
    number("pg_my_temp_schema", |call| {
        Ok(Some(call.snapshot.namespace(&call.snapshot.viewer.temporary_schema).unwrap_or(0).into()))
    }),
    // The catalog shows no other session's.
    truth("pg_is_other_temp_schema", |call| call.number(0).map(|_| false)),
    text("version", |_| Ok(Some(format!("PostgreSQL {SERVER_VERSION}")))),
    text("current_setting", current_setting),
    Function { name: SET_CONFIG, kernel: Kernel::Setting },
    text(SET_CONFIG_IF_ANY_ROW, |call| set_config(call, true)),
    number("pg_backend_pid", |call| Ok(Some(call.snapshot.viewer.pid.into()))),
    Function { name: "pg_cancel_backend", kernel: Kernel::Signal(SignalKind::Cancel) },
    Function { name: "pg_terminate_backend", kernel: Kernel::Signal(SignalKind::Terminate) },
    text("pg_advisory_unlock_all", |_| Ok(Some(String::new()))),
    truth("pg_is_in_recovery", |_| Some(false)),
    text("pg_client_encoding", |_| Ok(Some("UTF8".into()))),
    text("pg_encoding_to_char", |_| Ok(Some("UTF8".into()))),

    number(OID_OF, |call| call.existing_oid(&call.text(1).unwrap_or_default())),
    text(NAME_OF, |call| call.name(&call.text(1).unwrap_or_default())),
    number("to_regclass", |call| call.oid("regclass")),
    number("to_regnamespace", |call| call.oid("regnamespace")),
    number(TO_REGPROC, |call| call.oid("regproc")),
    number("to_regrole", |call| call.oid("regrole")),
    number("to_regtype", |call| call.oid("regtype")),
    text("pg_get_userbyid", |call| call.name("regrole")),
    text("format_type", |call| call.number(0).map_or(Ok(None), |oid| type_name(oid, call.number(1)))),
    text(TYPE_OF, |call| call.args.first().map_or(Ok(None), |value| name_of_type(&value.data_type()))),

    truth("pg_table_is_visible", |call| call.relation(0).map(|it| call.snapshot.is_visible(it))),
    truth("pg_type_is_visible", |_| Some(true)),
    truth("pg_function_is_visible", |_| Some(true)),
    truth("pg_collation_is_visible", |_| Some(true)),
    truth("pg_relation_is_publishable", |_| Some(false)),
    Function { name: "has_table_privilege", kernel: Kernel::Inquiry(privileges::on_table) },
    Function { name: "has_any_column_privilege", kernel: Kernel::Inquiry(privileges::on_any_column) },
    Function { name: "has_column_privilege", kernel: Kernel::Inquiry(privileges::on_column) },
    Function { name: "has_schema_privilege", kernel: Kernel::Inquiry(privileges::on_schema) },
    Function { name: "has_database_privilege", kernel: Kernel::Inquiry(privileges::on_database) },
    truth("has_function_privilege", |_| Some(true)),
    Function { name: "pg_has_role", kernel: Kernel::Inquiry(privileges::on_role) },

    text("pg_get_viewdef", |call| {
        let kind = call.relation(0).and_then(|it| call.snapshot.query_of(it)).map(|it| &it.kind);
        let Some(RelationKind::View(links)) = kind else { return Ok(None) };
        Ok(call.snapshot.host.tables.view(&links.body)?.map(|it| it.definition.clone()))
    }),
    text("pg_get_tabledef", |call| call.relation(0).map_or(Ok(None), |it| definitions::of(call.snapshot, it))),
    text("pg_get_constraintdef", |call| {
        let check = call.number(0).and_then(|oid| call.snapshot.checks.get(&oid.try_into().ok()?));
        let check = check.map(|(_, it)| format!("CHECK (({}))", it.condition));
        Ok(check.or_else(|| keys::constraint_definition(call.relation(0)?)))
    }),
    text("pg_get_indexdef", |call| {
        let column = call.number(1).and_then(|it| it.try_into().ok()).unwrap_or(0);
        Ok(call.relation(0).and_then(|index| keys::index_definition(call.snapshot, index, column)))
    }),
    truth("pg_index_column_has_property", |call| {
        keys::column_has_property(call.relation(0)?, call.number(1)?, &call.text(2)?)
    }),
    text("pg_get_expr", |call| Ok(call.text(0))),
    number("pg_relation_size", size),
    number("pg_table_size", size),
    number("pg_total_relation_size", size),
    number("pg_indexes_size", |_| Ok(Some(0))),
    number("pg_stat_get_numscans", |_| Ok(Some(0))),
    number("pg_database_size", |call| {
        Ok(Some(call.snapshot.relations.values().map(|it| it.bytes as i64).sum()))
    }),
    text("pg_get_function_arguments", arguments),
    text("pg_get_function_identity_arguments", arguments),
    text("pg_get_function_result", |_| Ok(Some("any".into()))),
    text("obj_description", |call| {
        let described = call.procedure().filter(|_| call.text(1).is_none_or(|of| of == "pg_proc"));
        Ok(call.comment(0).or_else(|| described?.description.clone()))
    }),
    text("col_description", |call| Ok(call.number(1).and_then(|column| call.comment(column)))),

    text("shobj_description", nothing),
    text("pg_get_function_sqlbody", nothing),
    text("pg_get_functiondef", nothing),
    text("pg_get_partkeydef", nothing),
    text("pg_get_serial_sequence", nothing),
    text("pg_tablespace_location", nothing),
];

pub fn find(name: &str) -> Option<&'static Function> {
    FUNCTIONS.iter().find(|function| function.name == name)
}

pub fn names() -> impl Iterator<Item = &'static str> {
    FUNCTIONS.iter().map(|function| function.name)
}

/// Whether a call of this name changes something.
pub fn acts(name: &str) -> bool {
    let signals = FUNCTIONS.iter().filter(|it| matches!(it.kernel, Kernel::Signal(_)));
    signals.map(|it| it.name).chain([SET_CONFIG]).any(|it| it.eq_ignore_ascii_case(name))
}

fn nothing(_: &Call) -> Result<Option<String>> {
    Ok(None)
}

fn user(call: &Call) -> Result<Option<String>> {
    Ok(Some(call.snapshot.who.name.clone()))
}

fn search_path(call: &Call) -> impl Iterator<Item = String> {
    call.snapshot.directory.search_path(&call.snapshot.who).map(|it| it.name.clone())
}

fn size(call: &Call) -> Result<Option<i64>> {
    Ok(call.relation(0).map(|relation| relation.bytes as i64))
}

fn arguments(call: &Call) -> Result<Option<String>> {
    Ok(call.procedure().map(|procedure| procedure.arguments.clone()))
}

fn current_setting(call: &Call) -> Result<Option<String>> {
    let Some(name) = call.text(0) else { return Ok(None) };
    match call.snapshot.viewer.variables.show(&name) {
        Err(_) if call.is_true(1) => Ok(None),
        shown => shown.map(|(_, value)| Some(value)),
    }
}

fn set_config(call: &Call, if_any_row: bool) -> Result<Option<String>> {
    let (name, value) = (call.text(0).unwrap_or_default(), call.text(1));
    let mut variables = call.snapshot.viewer.variables.clone();
    value.iter().try_for_each(|value| variables.set(&name, value))?;
    let (_, shown) = variables.show(&name)?;
    let assignment = Assignment { name, value, local: call.is_true(2), if_any_row };
    call.snapshot.viewer.assignments.lock().push(assignment);
    Ok(Some(shown))
}

fn name_of_type(data_type: &DataType) -> Result<Option<String>> {
    type_name(postgres_type(data_type).oid().into(), None)
}

/// A column's type, as `CREATE TABLE` has it.
pub fn declared_name(column: &Field) -> Result<String> {
    let has_parts =
        |it: &DataType| it.is_nested() && Json::of(it).is_none() && !is_plain_numeric(it);
    Ok(match column.data_type() {
        own @ DataType::Struct(fields) if has_parts(own) => {
            let part = |it: &Field| Ok(format!("{} {}", quote_name(it.name()), declared_name(it)?));
            let parts: Result<Vec<_>> = fields.iter().map(|it| part(it)).collect();
            format!("struct({})", parts?.join(", "))
        }
        DataType::Map(entry, _) if let DataType::Struct(pair) = entry.data_type() => {
            format!("map({}, {})", declared_name(&pair[0])?, declared_name(&pair[1])?)
        }
        DataType::List(item) if has_parts(item.data_type()) => declared_name(item)? + "[]",
        _ => {
            let (own, modifier) = declared(column);
            type_name(own.oid().into(), Some(modifier.into()))?.unwrap_or_default()
        }
    })
}

fn type_name(oid: i64, modifier: Option<i64>) -> Result<Option<String>> {
    let Some((_, name, element)) = types()?.find(|(own, ..)| i64::from(*own) == oid) else {
        return Ok(Some(if oid == 0 { "-" } else { "???" }.into()));
    };
    Ok(match (element, name, modifier) {
        (Some(element), ..) => type_name(element.into(), modifier)?.map(|name| name + "[]"),
        (_, "numeric", Some(size @ 4..)) => {
            Some(format!("numeric({},{})", (size - 4) >> 16, ((size - 4) & 0x7ff ^ 0x400) - 0x400))
        }
        (_, "bpchar", Some(size @ 5..)) => Some(format!("character({})", size - 4)),
        (_, "varchar", Some(size @ 5..)) => Some(format!("character varying({})", size - 4)),
        (_, "time" | "timestamp" | "timestamptz", Some(decimals @ 0..)) => {
            type_name(oid, None)?.map(|it| it.replacen(' ', &format!("({decimals}) "), 1))
        }
        // `character` would be read as `character(1)`.
        (_, "bpchar", Some(_)) => Some(name.into()),
        _ => Some(SQL_NAMES.iter().find(|(own, _)| *own == name).map_or(name, |it| it.1).into()),
    })
}

struct Call<'a> {
    snapshot: &'a Snapshot,
    args: Vec<ScalarValue>,
}

impl Call<'_> {
    fn text(&self, at: usize) -> Option<String> {
        self.args.get(at).filter(|value| !value.is_null()).map(ToString::to_string)
    }

    fn number(&self, at: usize) -> Option<i64> {
        match self.args.get(at)?.cast_to(&DataType::Int64) {
            Ok(ScalarValue::Int64(number)) => number,
            _ => None,
        }
    }

    fn signal(&self, kind: SignalKind) -> Result<Option<bool>> {
        if self.args.len() != 1 {
            let message = "pg_cancel_backend and pg_terminate_backend take one process id";
            return Err(Error::new(SqlState::UNDEFINED_FUNCTION, message));
        }
        let signal =
            |pid: i64| pid.try_into().map_or(Ok(false), |it| self.snapshot.host.signal(it, kind));
        self.number(0).map(signal).transpose()
    }

    fn is_true(&self, at: usize) -> bool {
        let value = self.args.get(at).and_then(|value| value.cast_to(&DataType::Boolean).ok());
        value == Some(true.into())
    }

    fn relation(&self, at: usize) -> Option<&Relation> {
        let oid = self.number(at).and_then(|oid| oid.try_into().ok());
        self.snapshot.relations.get(&oid.or_else(|| self.snapshot.relation(&self.text(at)?))?)
    }

    fn procedure(&self) -> Option<&'static Procedure> {
        PROCEDURES.get(usize::try_from(self.number(0)?).ok()?.checked_sub(1)?)
    }

    /// That of the object whose oid is the first argument, or of its `column` from 1.
    fn comment(&self, column: i64) -> Option<String> {
        rights::comment(self.snapshot, self.number(0)?.try_into().ok()?, column.try_into().ok()?)
            .cloned()
    }

    /// The oid that the first argument is or names.
    fn oid(&self, kind: &str) -> Result<Option<i64>> {
        let (None, Some(written)) = (self.number(0), self.text(0)) else {
            return Ok(self.number(0));
        };
        let bare = written.trim_start_matches("pg_catalog.").trim_matches('"');
        let found = match kind {
            "regclass" => self.snapshot.relation(&written),
            "regrole" => self.snapshot.role(bare),
            "regproc" => (bare == "-").then_some(0).or_else(|| procedure_oid(bare)),
            "regnamespace" => self.snapshot.namespace(bare),
            _ => {
                let bare = bare.to_lowercase();
                let name = SQL_NAMES.iter().find(|it| it.1 == bare).map_or(&*bare, |it| it.0);
                types()?.find(|(_, own, _)| *own == name).map(|(oid, ..)| oid)
            }
        };
        Ok(found.map(i64::from))
    }

    fn existing_oid(&self, kind: &str) -> Result<Option<i64>> {
        let (None, Some(name)) = (self.oid(kind)?, self.text(0)) else { return self.oid(kind) };
        let (state, what) = match kind {
            "regclass" => (SqlState::UNDEFINED_TABLE, "relation"),
            _ => (SqlState::UNDEFINED_OBJECT, kind.trim_start_matches("reg")),
        };
        Err(Error::new(state, format!("{what} \"{name}\" does not exist")))
    }

    /// The name of the object that the first argument stands for, or else that argument.
    fn name(&self, kind: &str) -> Result<Option<String>> {
        let oid = self.number(0).and_then(|oid| i32::try_from(oid).ok());
        let name = match (kind, oid) {
            (_, None) => self.text(0).map(|name| name.trim_start_matches("pg_catalog.").into()),
            ("regtype", Some(oid)) => type_name(oid.into(), None)?,
            ("regproc", _) => self.procedure().map(|it| it.name.clone()),
            ("regrole", Some(oid)) => self.snapshot.roles.get(&oid).map(|(name, _)| name.clone()),
            ("regnamespace", Some(oid)) => {
                self.snapshot.namespaces.get(&oid).map(|it| it.0.clone())
            }
            ("regclass", _) => self.relation(0).map(|it| match self.snapshot.is_visible(it) {
                true => quote_name(&it.name),
                false => format!("{}.{}", quote_name(&it.namespace.1), quote_name(&it.name)),
            }),
            _ => None,
        };
        Ok(name.or_else(|| self.text(0)))
    }
}
