//! Reads the values of a `Bind` message, in either format.

use std::cell::RefCell;

use bytes::{Buf, Bytes};
use pgwire::api::Type;
use pivotwell_calendar::{Zone, is_infinite, print};
use pivotwell_protocol::{Error, Result, SqlState};

use super::types::{
    EPOCH_DAYS, Format, MICROS_PER_DAY, array_element, check_bindable, declared_parameter,
    type_size,
};
use super::wire::{SMALL_MESSAGE_BYTES, check_text};
use super::{numeric, text};
use pivotwell_coordinator::blocking::blocking;
use pivotwell_coordinator::session::{GrowingCharge, Parameter, Session, Value};

/// A few bytes can stand for a long value. So each value is charged to the user as it is made, and
/// only small ones are made on a thread that serves sockets.
pub async fn decode_all(
    session: &Session,
    given: Vec<(Type, Format, Option<Bytes>)>,
) -> Result<Vec<Parameter>> {
    let size: usize = given.iter().flat_map(|it| &it.2).map(Bytes::len).sum();
    let (meter, new_charge) = (session.meter().clone(), session.charge_parameters());
    let decode_all = move || {
        let room = Room(RefCell::new(Ok(Some(new_charge()))));
        let each = given.iter().map(|(of, format, it)| decode(of, *format, it.as_deref(), &room));
        each.collect()
    };
    let decoded = match (size <= SMALL_MESSAGE_BYTES).then(|| meter.convert_if_small(&decode_all)) {
        Some(Some(decoded)) => decoded,
        _ => blocking(move || meter.convert(decode_all)).await,
    };
    Ok(decoded?.0)
}

/// The charge for one message's values, if they need one, or why it could not grow.
struct Room(RefCell<Result<Option<GrowingCharge>>>);

impl Room {
    /// The items of a list have been admitted before it.
    fn admit(&self, value: Option<Value>) -> Option<Value> {
        self.take(match value.as_ref()? {
            Value::List(_) => size_of::<Value>(),
            other => other.bytes(),
        })?;
        value
    }

    fn take(&self, bytes: usize) -> Option<()> {
        let mut charge = self.0.borrow_mut();
        let grown = charge.as_mut().ok()?.as_mut().map_or(Ok(()), |it| it.grow(bytes));
        grown.map_err(|refusal| *charge = Err(refusal)).ok()
    }
}

fn decode(postgres: &Type, format: Format, bytes: Option<&[u8]>, room: &Room) -> Result<Parameter> {
    bytes.map_or(Ok(()), |_| check_bindable(postgres))?;
    // Its elements take many times the memory of their text, and are planned as if written out.
    if array_element(postgres).is_some() {
        pivotwell_dialect::check_length(bytes.map_or(0, <[u8]>::len))?;
    }
    if format == Format::Text || is_text(postgres) {
        bytes.map_or(Ok(()), check_text)?;
    }
    let value = match (bytes, format) {
        (None, _) => Some(Value::Null),
        (Some(bytes), Format::Binary) => {
            check_element_type(postgres, bytes)?;
            from_binary(postgres, bytes, room)
        }
        (Some(bytes), Format::Text) => {
            std::str::from_utf8(bytes).ok().and_then(|text| from_text(postgres, text, room))
        }
    };
    let value = room.admit(value);
    room.0.borrow().as_ref().map_err(Error::clone)?;
    let value = value.ok_or_else(|| {
        let message = format!("a parameter is not a valid value of type {postgres}");
        Error::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
    })?;
    Ok(Parameter { value, ..declared_parameter(postgres) })
}

fn is_text(postgres: &Type) -> bool {
    [Type::TEXT, Type::VARCHAR, Type::BPCHAR, Type::NAME, Type::CHAR].contains(postgres)
}

/// A binary array names the type of its elements, whose bytes would mean another value in another type.
///
/// All types of text have the same bytes. As in PostgreSQL, an id that is not built in proves nothing.
pub fn check_element_type(postgres: &Type, bytes: &[u8]) -> Result<()> {
    let word = |at: usize| bytes.get(4 * at..)?.try_get_u32().ok();
    let Some(wanted) = array_element(postgres) else { return Ok(()) };
    let has_elements = word(0).is_some_and(|dimensions| dimensions > 0);
    match word(2).and_then(Type::from_oid).filter(|_| has_elements) {
        Some(sent) if sent != wanted && !(is_text(&sent) && is_text(&wanted)) => {
            let message =
                format!("binary data has array element type {sent} instead of expected {wanted}");
            Err(Error::new(SqlState::DATATYPE_MISMATCH, message))
        }
        _ => Ok(()),
    }
}

fn from_text(postgres: &Type, text: &str, room: &Room) -> Option<Value> {
    if let Some(element) = array_element(postgres) {
        // Its text is short, and no item is longer than its text.
        let Value::List(items) = Value::parse_list(text, |it| from_text(&element, it, room))?
        else {
            return None;
        };
        room.take(items.iter().map(Value::bytes).sum())?;
        return Some(Value::List(items));
    }
    match *postgres {
        Type::BYTEA => pivotwell_dialect::read_bytea(text).map(Value::Bytes),
        _ => Some(Value::Text(text.into())),
    }
}

/// For a field of `COPY`. Its caller meters all that a part of the rows takes.
pub fn from_binary_field(postgres: &Type, bytes: &[u8]) -> Option<Value> {
    from_binary(postgres, bytes, &Room(RefCell::new(Ok(None))))
}

fn from_binary(postgres: &Type, mut bytes: &[u8], room: &Room) -> Option<Value> {
    if let Some(element) = array_element(postgres) {
        return list_from_binary(&element, bytes, room);
    }
    let mut out = Vec::new();
    match *postgres {
        Type::BYTEA => return Some(Value::Bytes(bytes.into())),
        Type::NUMERIC => return numeric::decode(bytes).map(Value::Text),
        Type::TEXT | Type::VARCHAR | Type::BPCHAR | Type::NAME | Type::CHAR | Type::JSON => {
            out.extend_from_slice(std::mem::take(&mut bytes));
        }
        Type::JSONB => out.extend_from_slice(std::mem::take(&mut bytes).strip_prefix(&[1])?),
        Type::UUID => return Some(Value::Text(uuid::Uuid::from_slice(bytes).ok()?.to_string())),
        Type::BOOL => out.push(if bytes.try_get_u8().ok()? == 0 { b'f' } else { b't' }),
        Type::INT2 => text::integer(bytes.try_get_i16().ok()?, &mut out),
        Type::INT4 => text::integer(bytes.try_get_i32().ok()?, &mut out),
        Type::INT8 => text::integer(bytes.try_get_i64().ok()?, &mut out),
        Type::OID => text::integer(bytes.try_get_u32().ok()?, &mut out),
        Type::FLOAT4 => text::float(bytes.try_get_f32().ok()?, 1e6, &mut out),
        Type::FLOAT8 => text::float(bytes.try_get_f64().ok()?, 1e15, &mut out),
        Type::DATE | Type::TIMESTAMP | Type::TIMESTAMPTZ
            if let Some(text) = infinity(postgres, bytes) =>
        {
            return Some(Value::Text(text.into()));
        }
        Type::DATE => print::date(i64::from(bytes.try_get_i32().ok()?) + EPOCH_DAYS, &mut out),
        Type::TIME => print::time(bytes.try_get_u64().ok()?, &mut out),
        Type::TIMESTAMP | Type::TIMESTAMPTZ => {
            let micros = bytes.try_get_i64().ok()?.checked_add(EPOCH_DAYS * MICROS_PER_DAY);
            let micros = micros.filter(|at| !is_infinite(*at))?;
            print::timestamp(
                micros,
                (*postgres == Type::TIMESTAMPTZ).then_some(&Zone::UTC),
                &mut out,
            );
        }
        Type::INTERVAL => {
            let micros = bytes.try_get_i64().ok()?;
            let (days, months) = (bytes.try_get_i32().ok()?, bytes.try_get_i32().ok()?);
            out = format!("{months} months {days} days {micros} microseconds").into();
        }
        _ => return None,
    }
    String::from_utf8(out).ok().filter(|_| bytes.is_empty()).map(Value::Text)
}

/// A date or a timestamp is infinite if it has the greatest or the least number.
fn infinity(postgres: &Type, bytes: &[u8]) -> Option<&'static str> {
    let (first, rest) =
        bytes.split_first().filter(|_| bytes.len() == type_size(postgres) as usize)?;
    match first {
        0x7f if rest.iter().all(|it| *it == 0xff) => Some("infinity"),
        0x80 if rest.iter().all(|it| *it == 0) => Some("-infinity"),
        _ => None,
    }
}

fn list_from_binary(element: &Type, mut bytes: &[u8], room: &Room) -> Option<Value> {
    let mut word = || usize::try_from(bytes.try_get_i32().ok()?).ok();
    let (dimensions, _has_nulls, _element_type) = (word()?, word()?, word()?);
    if dimensions > pivotwell_dialect::MOST_DIMENSIONS {
        return None;
    }
    // Every array here counts from 1. Some drivers write 0 for no reason.
    let extent = |_| word().zip(word().filter(|lower_bound| *lower_bound <= 1)).map(|it| it.0);
    let extents: Vec<_> = (0..dimensions).map(extent).collect::<Option<_>>()?;
    let list = match extents.is_empty() || extents.contains(&0) {
        true => Value::List(Vec::new()),
        false => items_from_binary(element, &extents, &mut bytes, room)?,
    };
    bytes.is_empty().then_some(list)
}

/// One element, if there are no `extents` left.
fn items_from_binary(
    element: &Type,
    extents: &[usize],
    bytes: &mut &[u8],
    room: &Room,
) -> Option<Value> {
    let Some((count, inner)) = extents.split_first() else {
        return match usize::try_from(bytes.try_get_i32().ok()?) {
            Ok(length) => from_binary(element, bytes.split_off(..length)?, room),
            Err(_) => Some(Value::Null),
        };
    };
    let items = (0..*count).map(|_| room.admit(items_from_binary(element, inner, bytes, room)));
    items.collect::<Option<_>>().map(Value::List)
}
