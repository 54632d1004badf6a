//! Expressions that DataFusion lacks or reads otherwise, in terms of those it has.

use std::ops::ControlFlow;

use datafusion::sql::parser::CreateExternalTable;
use datafusion::sql::sqlparser::ast::{
    AccessExpr, ArrayElemTypeDef, BinaryOperator, CastKind, DataType, ExactNumberInfo, Expr,
    Function, FunctionArg, FunctionArgExpr, FunctionArgumentClause, FunctionArgumentList,
    FunctionArguments, Ident, IntervalFields, ObjectName, TimezoneInfo, TypedString, UnaryOperator,
    Value,
};
use pivotwell_protocol::{Error, Result, SqlState};
use pivotwell_visit::{visit_expressions, visit_expressions_mut};

use super::hooks::{is_decimal, precision_and_scale};
use super::macros::quoted;
use super::rows::{self, compare_rows, in_subquery, is_written_out, membership, row_in_list};
use crate::functions::{
    FIT_DIGITS, INTERPOLATE, ITEMS_OF_KIND, LISTS, NAMED_CAST, Number, PERCENTILE_RANK,
    PROVISIONAL, SORT_LIST, TO_CHARACTER, TO_NUMERIC, TO_VARYING, TYPED, UNTYPED, cast_of_text,
};
use crate::names::folded;
use crate::parse::take;
use crate::sql_type::{BaseType, SqlType};

/// PostgreSQL's name, and DataFusion's for the same function.
const SYNONYMS: &[(&str, &str)] = &[
    ("any_value", "max"),
    ("ceiling", "ceil"),
    ("datepart", "date_part"),
    ("datetrunc", "date_trunc"),
    ("every", "bool_and"),
    ("ifnull", "coalesce"),
    ("nvl", "coalesce"),
    ("pow", "power"),
    ("quantile_cont", "percentile_cont"),
    ("sign", "signum"),
    ("transaction_timestamp", "now"),
    ("variance", "var_samp"),
];

/// Functions that are unsigned in DataFusion, and so would be `numeric` to arithmetic and clients.
const COUNTS: &[&str] =
    &["approx_distinct", "array_length", "dense_rank", "ntile", "rank", "regr_count", "row_number"];

/// Functions that DataFusion's planner refuses a quoted constant for, and which argument is an `integer`.
const INTEGER_ARGUMENTS: &[(&[&str], usize)] = &[
    (&["ntile"], 0),
    (&["lag", "lead", "left", "lpad", "nth_value", "repeat", "right", "round", "rpad", "trunc"], 1),
    (&["split_part"], 2),
];

const VOLATILE: &[&str] = &["clock_timestamp", "gen_random_uuid", "rand", "random", "uuid"];

/// Respells one node, whose operands are done.
pub fn respell(expr: &mut Expr) -> Result<()> {
    rows::without_keyword(expr);
    super::arrays::close_slices(expr)?;
    leave_untyped(expr);
    read_quoted_numbers(expr);
    widen_positions(expr);
    *expr = match take(expr) {
        Expr::BinaryOp { left, op: BinaryOperator::BitwiseXor, right } => {
            call("power", vec![*left, *right])
        }
        Expr::BinaryOp { left, op, right } => match (*left, *right) {
            (Expr::Tuple(left), Expr::Tuple(right)) => compare_rows(left, &op, right)?,
            (left, right) => binary(left, op, right),
        },
        Expr::InList { expr: row, list, negated } if matches!(*row, Expr::Tuple(_)) => {
            row_in_list(&row, list, negated)?
        }
        Expr::InSubquery { expr: row, subquery, negated } => in_subquery(*row, subquery, negated)?,
        Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, .. }
            if is_written_out(&left, &right) =>
        {
            membership(left, *right, false)?
        }
        Expr::AllOp { left, compare_op: BinaryOperator::NotEq, right }
            if is_written_out(&left, &right) =>
        {
            membership(left, *right, true)?
        }
        test @ (Expr::AnyOp { .. } | Expr::AllOp { .. }) => super::arrays::quantified(test),
        test @ (Expr::Between { .. } | Expr::IsDistinctFrom(..) | Expr::IsNotDistinctFrom(..)) => {
            rows::field_by_field(test)?
        }
        Expr::AtTimeZone { timestamp, time_zone } => call("timezone", vec![*time_zone, *timestamp]),
        Expr::Cast {
            kind: CastKind::Cast | CastKind::DoubleColon,
            expr: value,
            data_type,
            format: None,
            array: false,
        } => convert(*value, data_type),
        Expr::Cast {
            kind,
            expr,
            data_type:
                DataType::Numeric(ExactNumberInfo::None)
                | DataType::Decimal(ExactNumberInfo::None)
                | DataType::Dec(ExactNumberInfo::None),
            format,
            array,
        } => {
            let data_type = plain_numeric();
            call(PROVISIONAL.name(), vec![Expr::Cast { kind, expr, data_type, format, array }])
        }
        Expr::TypedString(TypedString {
            data_type:
                data_type @ (DataType::Numeric(_)
                | DataType::Decimal(_)
                | DataType::Dec(_)
                | DataType::Time(Some(_), _)
                | DataType::Timestamp(Some(6), _)
                | DataType::Char(Some(_))
                | DataType::Character(Some(_))
                | DataType::Varchar(_)
                | DataType::CharVarying(_)
                | DataType::CharacterVarying(_)),
            value,
            ..
        }) => convert(Expr::Value(value), data_type),
        Expr::Function(function) => function_call(function)?,
        Expr::Array(list) if !list.named && list.elem.iter().any(is_list) => {
            call(LISTS.name(), vec![Expr::Array(list)])
        }
        Expr::CompoundFieldAccess { root, mut access_chain } => {
            // Until brackets of either kind, the names may be those of a table and its column.
            let is_name = |it: &&mut AccessExpr| {
                matches!(it, AccessExpr::Dot(_)) && !matches!(*root, Expr::Nested(_))
            };
            for access in access_chain.iter_mut().skip_while(is_name) {
                if let AccessExpr::Dot(Expr::Identifier(field)) = access {
                    *access =
                        AccessExpr::Dot(Expr::value(Value::SingleQuotedString(folded(field))));
                }
            }
            Expr::CompoundFieldAccess { root, access_chain }
        }
        pattern @ (Expr::Like { .. } | Expr::ILike { .. } | Expr::SimilarTo { .. }) => {
            super::pattern::respell(pattern)
        }
        // The planner would put the sign before an interval's first part only.
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } if matches!(*expr, Expr::Interval(_)) => {
            Expr::UnaryOp { op: UnaryOperator::Minus, expr: Box::new(Expr::Nested(expr)) }
        }
        // The planner would drop the sign, and the result would pass for a copy of its operand.
        Expr::UnaryOp { op: op @ UnaryOperator::Plus, expr }
            if !matches!(*expr, Expr::Value(_)) =>
        {
            call(NAMED_CAST.name(), vec![Expr::UnaryOp { op, expr }])
        }
        Expr::Interval(interval) => super::time::interval(interval)?,
        Expr::Extract { field, expr, .. } => super::time::extract(&field, *expr),
        Expr::Value(ref bits) if let Value::HexStringLiteral(digits) = &bits.value => {
            if digits.len() % 2 == 1 {
                return Err(Error::unsupported("a bit string that is not of whole bytes"));
            }
            typed_as(Expr::Value(bits.clone()), BaseType::Bits.into())
        }
        Expr::Value(constant) => long_number(&constant.value).unwrap_or(Expr::Value(constant)),
        other => other,
    };
    Ok(())
}

/// Says which type a value has, and changes nothing of it.
pub fn typed_as(value: Expr, declared: SqlType) -> Expr {
    call(TYPED.name(), vec![value, Expr::value(Value::SingleQuotedString(declared.to_string()))])
}

/// The value of a parameter of `text` or `varchar` is a quoted constant in [`typed_as`].
pub fn is_quoted(operand: &Expr) -> bool {
    match operand {
        Expr::Function(Function { name, args: FunctionArguments::List(list), .. })
            if let [FunctionArg::Unnamed(FunctionArgExpr::Expr(value)), _] = &list.args[..] =>
        {
            quoted(value).is_some() && name.to_string() == TYPED.name()
        }
        other => quoted(other).is_some(),
    }
}

fn is_list(item: &Expr) -> bool {
    matches!(item, Expr::Array(_))
        || matches!(item, Expr::Function(it) if it.name.to_string() == LISTS.name())
}

/// A quoted constant is read as the number that its function takes.
fn read_quoted_numbers(expr: &mut Expr) {
    let read = |arg: &mut Expr, data_type| {
        if quoted(arg).is_some() {
            *arg = convert(take(arg), data_type);
        }
    };
    match expr {
        Expr::Overlay { overlay_from, overlay_for, .. } => overlay_for
            .iter_mut()
            .chain([overlay_from])
            .for_each(|it| read(it, DataType::Int(None))),
        Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) => {
            let name = name.to_string().to_lowercase();
            let mut args: Vec<_> = list.args.iter_mut().filter_map(unnamed).collect();
            if let ("round" | "trunc", [value, _]) = (&*name, &mut args[..]) {
                read(value, DataType::Numeric(ExactNumberInfo::None));
            }
            let place = INTEGER_ARGUMENTS.iter().find(|(names, _)| names.contains(&&*name));
            if let Some(arg) = place.and_then(|&(_, at)| args.get_mut(at)) {
                read(arg, DataType::Int(None));
            }
        }
        _ => {}
    }
}

/// The planner refuses a `smallint` as a position in a text. Its sum with 0 is an `integer`.
fn widen_positions(expr: &mut Expr) {
    let Expr::Substring { substring_from, substring_for, .. } = expr else { return };
    for position in substring_from.iter_mut().chain(substring_for) {
        if !matches!(&**position, Expr::Value(it) if matches!(it.value, Value::Number(..))) {
            let zero = Expr::value(Value::Number("0".into(), false));
            **position = binary(take(position), BinaryOperator::Plus, zero);
        }
    }
}

/// The planner would refuse `coalesce(tags, '{}')`, in which a quoted constant is not text.
fn leave_untyped(expr: &mut Expr) {
    let operands: Vec<&mut Expr> = match expr {
        Expr::Array(array) => array.elem.iter_mut().collect(),
        Expr::IsDistinctFrom(left, right) | Expr::IsNotDistinctFrom(left, right) => {
            vec![left, right]
        }
        Expr::Function(Function { name, args: FunctionArguments::List(list), .. })
            if matches!(
                &*name.to_string().to_lowercase(),
                "array_append" | "array_prepend" | "coalesce" | "greatest" | "least" | "nullif"
            ) =>
        {
            list.args.iter_mut().filter_map(unnamed).collect()
        }
        _ => return,
    };
    hide_quoted(operands)
}

/// Keeps the planner from taking the quoted constants among these for text, if others may have a type.
fn hide_quoted(operands: Vec<&mut Expr>) {
    let is_truth =
        |it: &Expr| matches!(it, Expr::Value(it) if matches!(it.value, Value::Boolean(_)));
    let is_constant = |it: &Expr| matches!(it, Expr::Value(_)) || is_quoted(it);
    if operands.iter().any(|operand| !is_constant(operand) || is_truth(operand)) {
        for constant in operands.into_iter().filter(|operand| is_quoted(operand)) {
            *constant = call(UNTYPED.name(), vec![take(constant)]);
        }
    }
}

/// Or has a placeholder, whose value is as unknown.
pub fn reads_column(expr: &Expr) -> bool {
    let search = visit_expressions(expr, |part| match part {
        Expr::Value(it) if matches!(it.value, Value::Placeholder(_)) => ControlFlow::Break(()),
        Expr::Identifier(_) | Expr::CompoundIdentifier(_) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    search.is_break()
}

/// `range` takes timestamps in no other unit.
pub fn in_nanoseconds(arg: &mut FunctionArg) {
    let Some(arg) = unnamed(arg) else { return };
    let _ = visit_expressions_mut(arg, |part| {
        let data_type = match part {
            Expr::Cast { data_type, .. } => Some(data_type),
            Expr::TypedString(constant) => Some(&mut constant.data_type),
            _ => None,
        };
        if let Some(DataType::Timestamp(digits, _)) = data_type {
            *digits = Some(9);
        }
        ControlFlow::<()>::Continue(())
    });
}

pub fn call(name: &str, args: Vec<Expr>) -> Expr {
    let args =
        args.into_iter().map(|arg| FunctionArg::Unnamed(FunctionArgExpr::Expr(arg))).collect();
    Expr::Function(Function {
        name: ObjectName::from(vec![Ident::new(name)]),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        args: FunctionArguments::List(FunctionArgumentList {
            duplicate_treatment: None,
            args,
            clauses: vec![],
        }),
        filter: None,
        null_treatment: None,
        over: None,
        within_group: vec![],
    })
}

pub fn binary(left: Expr, op: BinaryOperator, right: Expr) -> Expr {
    Expr::BinaryOp { left: Box::new(left), op, right: Box::new(right) }
}

pub fn cast(value: Expr, data_type: DataType) -> Expr {
    Expr::Cast {
        kind: CastKind::Cast,
        expr: Box::new(value),
        data_type,
        format: None,
        array: false,
    }
}

fn convert(value: Expr, data_type: DataType) -> Expr {
    let is_placeholder =
        matches!(&value, Expr::Value(constant) if matches!(constant.value, Value::Placeholder(_)));
    let declared = SqlType::written(&data_type);
    match data_type {
        DataType::Numeric(ExactNumberInfo::None)
        | DataType::Decimal(ExactNumberInfo::None)
        | DataType::Dec(ExactNumberInfo::None)
            if !is_placeholder =>
        {
            call(TO_NUMERIC.name(), vec![value])
        }
        DataType::Array(_) | DataType::Struct(..)
            if !is_placeholder && let Some(nested) = of_plain_numerics(&data_type) =>
        {
            call(PROVISIONAL.name(), vec![cast(value, nested)])
        }
        _ if let Some((precision, scale)) = beyond_decimals(&data_type) => {
            let [precision, scale] =
                [precision, scale].map(|it| Expr::value(Value::Number(it.to_string(), false)));
            let exact = convert(value, DataType::Numeric(ExactNumberInfo::None));
            call(PROVISIONAL.name(), vec![call(FIT_DIGITS.name(), vec![exact, precision, scale])])
        }
        // DataFusion cannot compare a decimal whose scale is negative.
        DataType::Numeric(ExactNumberInfo::PrecisionAndScale(digits, scale @ ..0))
        | DataType::Decimal(ExactNumberInfo::PrecisionAndScale(digits, scale @ ..0))
        | DataType::Dec(ExactNumberInfo::PrecisionAndScale(digits, scale @ ..0)) => {
            let places = Expr::value(Value::Number(scale.to_string(), false));
            let rounded = call("round", vec![call(TO_NUMERIC.name(), vec![value]), places]);
            let digits = digits.saturating_add(scale.unsigned_abs());
            let held = DataType::Numeric(ExactNumberInfo::PrecisionAndScale(digits, 0));
            declared.into_iter().fold(convert(rounded, held), typed_as)
        }
        _ if let Some(varchar @ SqlType { base: BaseType::Varchar, .. }) = declared => {
            let is_array = matches!(data_type, DataType::Array(_));
            let text = cast(value, if is_array { data_type } else { DataType::Text });
            match varchar.length() {
                Some(most) => call(TO_VARYING.name(), vec![text, number(most.into())]),
                None => typed_as(text, varchar),
            }
        }
        // Its Arrow type is that of a timestamp without a precision.
        _ if let Some(time @ SqlType { base: BaseType::Timestamp | BaseType::Timestamptz, .. }) =
            declared
            && time.length() == Some(6) =>
        {
            typed_as(cast(value, data_type), time)
        }
        DataType::Char(_) | DataType::Character(_) => {
            let width = declared.and_then(SqlType::padded_width).unwrap_or(1);
            call(TO_CHARACTER.name(), vec![cast(value, DataType::Text), number(width.into())])
        }
        DataType::Time(Some(decimals), TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => {
            super::time::rounded(value, DataType::Time(None, TimezoneInfo::None), decimals)
        }
        DataType::Interval { fields: None | Some(IntervalFields::Second), precision: Some(it) } => {
            super::time::rounded(value, DataType::Interval { fields: None, precision: None }, it)
        }
        DataType::Custom(_, ref length)
            if length.is_empty() && declared == Some(BaseType::Char.into()) =>
        {
            call(TO_CHARACTER.name(), vec![value, number(0)])
        }
        DataType::Custom(..)
            if let Some(own) = declared
                && let Some(cut) = cast_of_text(own.base) =>
        {
            let value = if is_placeholder { cast(value, DataType::Text) } else { value };
            typed_as(call(cut.name(), vec![value]), own)
        }
        DataType::Array(ArrayElemTypeDef::SquareBracket(ref item, _))
            if let Some(own) = declared.filter(|it| cast_of_text(it.base).is_some()) =>
        {
            // A text has as many dimensions as its type says.
            let is_read = matches!(value, Expr::Value(_))
                || matches!(**item, DataType::Array(_)) && !matches!(value, Expr::Array(_));
            let value = if is_read { cast(value, data_type.clone()) } else { value };
            let name = Expr::value(Value::SingleQuotedString(own.base.name().into()));
            typed_as(cast(call(ITEMS_OF_KIND.name(), vec![value, name]), data_type), own)
        }
        DataType::Array(_) if declared == Some(BaseType::Char.into()) => {
            call(TO_CHARACTER.name(), vec![cast(value, data_type), number(0)])
        }
        long if has_over_38_digits(&long) => call(PROVISIONAL.name(), vec![cast(value, long)]),
        other => cast(value, other),
    }
}

fn has_over_38_digits(written: &DataType) -> bool {
    match written {
        DataType::Numeric(digits) | DataType::Decimal(digits) | DataType::Dec(digits) => {
            matches!(precision_and_scale(digits), Some((39.., _)))
        }
        DataType::Array(
            ArrayElemTypeDef::SquareBracket(item, _) | ArrayElemTypeDef::AngleBracket(item),
        ) => has_over_38_digits(item),
        _ => false,
    }
}

/// The precision and the scale of a `numeric(p, s)` that PostgreSQL has and Arrow lacks.
pub fn beyond_decimals(written: &DataType) -> Option<(i16, i16)> {
    let (DataType::Numeric(digits) | DataType::Decimal(digits) | DataType::Dec(digits)) = written
    else {
        return None;
    };
    let (precision @ 1..=1000, scale @ -1000..=1000) = precision_and_scale(digits)? else {
        return None;
    };
    // A negative scale is held as so many more digits.
    let is_held = is_decimal(precision + scale.min(0).unsigned_abs(), scale.max(0));
    (!is_held).then_some((precision as i16, scale as i16))
}

pub fn with_final_numerics(table: &mut CreateExternalTable) {
    for column in &mut table.columns {
        if let Some(plain) = of_plain_numerics(&column.data_type) {
            column.data_type = plain;
        }
    }
}

fn plain_numeric() -> DataType {
    DataType::Custom(vec![Ident::new(super::hooks::PLAIN_NUMERIC)].into(), vec![])
}

/// The final type of a plain `numeric`, or of arrays and structs that hold one.
fn of_plain_numerics(written: &DataType) -> Option<DataType> {
    match written {
        DataType::Numeric(ExactNumberInfo::None)
        | DataType::Decimal(ExactNumberInfo::None)
        | DataType::Dec(ExactNumberInfo::None) => Some(plain_numeric()),
        DataType::Struct(own, brackets) => {
            let mut fields = own.clone();
            for field in &mut fields {
                field.field_type =
                    of_plain_numerics(&field.field_type).unwrap_or(field.field_type.clone());
            }
            (fields != *own).then_some(DataType::Struct(fields, *brackets))
        }
        DataType::Array(
            ArrayElemTypeDef::SquareBracket(item, _) | ArrayElemTypeDef::AngleBracket(item),
        ) => Some(DataType::Array(ArrayElemTypeDef::SquareBracket(
            of_plain_numerics(item)?.into(),
            None,
        ))),
        _ => None,
    }
}

fn number(whole: u64) -> Expr {
    Expr::value(Value::Number(whole.to_string(), false))
}

/// The planner reads no constant of more than 76 digits, and gives those of more than 38 another type.
/// To `1e9` it gives a negative scale, with which it cannot always compute.
fn long_number(constant: &Value) -> Option<Expr> {
    let Value::Number(digits, _) = constant else { return None };
    let exponent = digits.split_once(['e', 'E']).map(|(_, exponent)| exponent.parse::<i16>());
    let exponent = exponent.map_or(0, |it| it.map_or(usize::MAX, |it| it.unsigned_abs().into()));
    let read =
        || call(TO_NUMERIC.name(), vec![Expr::value(Value::SingleQuotedString(digits.into()))]);
    if digits.len().saturating_add(exponent) > 38 {
        return Some(read());
    }
    let whole = Number::parse(digits)?.ok().filter(|it| exponent > 0 && it.scale == 0)?;
    Some(Expr::value(Value::Number(format!("{whole}."), false)))
}

/// What [`long_number`] was given.
pub fn digits_of_long_number(respelled: &mut Expr) -> Option<String> {
    let Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) = respelled
    else {
        return None;
    };
    let digits = quoted(unnamed(list.args.first_mut()?)?)?;
    let is_number = digits.starts_with(|it: char| it.is_ascii_digit() || it == '.');
    (is_number && name.to_string() == TO_NUMERIC.name()).then(|| digits.into())
}

fn function_call(mut function: Function) -> Result<Expr> {
    let name = match function.name.0.as_slice() {
        [name] => name.as_ident().map(folded).unwrap_or_default(),
        _ => return Ok(Expr::Function(function)),
    };
    if let Some((_, known)) = SYNONYMS.iter().find(|(written, _)| *written == name) {
        function.name = ObjectName::from(vec![Ident::new(*known)]);
    }
    if let FunctionArguments::List(list) = &function.args
        && let [FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(table))] = &list.args[..]
    {
        let message = format!("{name}({table}.*) is not supported");
        return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message)
            .with_hint("Name one of the table's columns, or write a bare *."));
    }
    // The planner takes a number among an aggregate's keys for a column, and it is a constant.
    if let FunctionArguments::List(list) = &mut function.args {
        for clause in &mut list.clauses {
            if let FunctionArgumentClause::OrderBy(keys) = clause {
                keys.retain(|key| !matches!(key.expr, Expr::Value(_)));
            }
        }
    }
    if COUNTS.contains(&name.as_str()) || name == "cardinality" {
        // A count always fits, and a plain cast would be planned around as one that can fail.
        let is_short = matches!(&*name, "cardinality" | "ntile");
        let data_type = if is_short { DataType::Int(None) } else { DataType::BigInt(None) };
        let expr = Box::new(Expr::Function(function));
        return Ok(Expr::Cast {
            kind: CastKind::TryCast,
            expr,
            data_type,
            format: None,
            array: false,
        });
    }
    // Only these two can leave rows behind as a frame slides.
    match (name.as_str(), &function.over) {
        ("bool_or", Some(_)) => function.name = ObjectName::from(vec![Ident::new("max")]),
        ("bool_and" | "every", Some(_)) => {
            function.name = ObjectName::from(vec![Ident::new("min")])
        }
        _ => {}
    }
    let mut args: Vec<&mut Expr> = match &mut function.args {
        FunctionArguments::List(list) => list.args.iter_mut().filter_map(unnamed).collect(),
        _ => vec![],
    };
    if let Some(respelled) = super::time::function(&name, &mut args) {
        return Ok(respelled);
    }
    Ok(match (name.as_str(), args.as_mut_slice()) {
        // Only the operator gives a constant or a parameter the type of the other array.
        ("array_cat", [left, right])
            if matches!(left, Expr::Value(_)) != matches!(right, Expr::Value(_)) =>
        {
            binary(take(left), BinaryOperator::StringConcat, take(right))
        }
        ("mod", [left, right]) => binary(take(left), BinaryOperator::Modulo, take(right)),
        ("percentile_disc", [fraction]) if function.within_group.len() == 1 => {
            discrete_percentile(take(fraction), &function)
        }
        // These yield plain `numeric`s.
        _ if name == "to_number" || name.starts_with("numeric_") => {
            call(PROVISIONAL.name(), vec![Expr::Function(function)])
        }
        ("percentile_cont", [fraction])
            if function.within_group.len() == 1 && reads_column(fraction) =>
        {
            interpolated(take(fraction), &function)
        }
        ("mode", []) if function.within_group.len() == 1 => {
            call("most_frequent", vec![sorted_group(&function)])
        }
        _ => Expr::Function(function),
    })
}

/// Picks from the sorted values of the group.
fn discrete_percentile(fraction: Expr, written: &Function) -> Expr {
    let count = count_known(written);
    let rank = call(PERCENTILE_RANK.name(), vec![cast(fraction, DataType::DoublePrecision), count]);
    call("array_element", vec![sorted_group(written), rank])
}

pub fn interpolated(fraction: Expr, written: &Function) -> Expr {
    call(INTERPOLATE.name(), vec![sorted_group(written), cast(fraction, DataType::DoublePrecision)])
}

/// The values that a call's `WITHIN GROUP` orders, as a list.
fn sorted_group(written: &Function) -> Expr {
    let direction =
        crate::functions::direction(written.within_group[0].options.asc != Some(false), false);
    let direction = Expr::value(Value::SingleQuotedString(direction.into()));
    let values = drawn_group(written).unwrap_or_else(|| over_known("array_agg", written));
    call(SORT_LIST.name(), vec![values, direction])
}

/// How many of them are not NULL.
pub fn count_known(written: &Function) -> Expr {
    drawn_group(written)
        .map_or_else(|| over_known("count", written), |it| call("cardinality", vec![it]))
}

/// Those that are not NULL, if they or the filter are volatile. They can be computed only once, so all
/// else is read from this list. The mark on its argument has the binder keep it as one.
pub fn drawn_group(written: &Function) -> Option<Expr> {
    let value = &written.within_group[0].expr;
    let mut inputs = written.filter.as_deref().into_iter().chain([value]);
    inputs.find(|it| is_volatile(it))?;
    let mut values = call("array_agg", vec![call(NAMED_CAST.name(), vec![value.clone()])]);
    if let Expr::Function(call) = &mut values {
        (call.filter, call.over) = (written.filter.clone(), written.over.clone());
    }
    Some(call("array_compact", vec![values]))
}

pub fn is_volatile(expr: &Expr) -> bool {
    let search = visit_expressions(expr, |part| match part {
        Expr::Function(it) if VOLATILE.contains(&&*it.name.to_string().to_lowercase()) => {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    });
    search.is_break()
}

/// An aggregate of the values of `WITHIN GROUP` that are not NULL.
fn over_known(aggregate: &str, written: &Function) -> Expr {
    let value = &written.within_group[0].expr;
    let known = Expr::IsDistinctFrom(value.clone().into(), Expr::value(Value::Null).into());
    let filter = written
        .filter
        .iter()
        .fold(known, |known, filter| binary(filter.as_ref().clone(), BinaryOperator::And, known));
    let mut values = call(aggregate, vec![value.clone()]);
    if let Expr::Function(call) = &mut values {
        (call.filter, call.over) = (Some(Box::new(filter)), written.over.clone());
    }
    values
}

pub fn unnamed(arg: &mut FunctionArg) -> Option<&mut Expr> {
    match arg {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr),
        _ => None,
    }
}
