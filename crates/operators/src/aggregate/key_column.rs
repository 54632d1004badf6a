//! One column of the groups' keys, for keys that do not fit in a code.

use arrow::array::{
    Array, ArrayData, ArrayRef, MAX_INLINE_VIEW_LEN, NullBufferBuilder, make_array,
};
use arrow::buffer::{Buffer, MutableBuffer, NullBuffer};
use arrow::datatypes::DataType;

use crate::join::packing::is_integer;
use pivotwell_runtime::bits::where_true;
use pivotwell_runtime::gather::gather;
use pivotwell_runtime::views::{Views, equal_strings};

pub(super) struct KeyColumn {
    data_type: DataType,
    /// A number or a view for each group.
    values: MutableBuffer,
    nulls: NullBufferBuilder,
    /// The long texts that each batch has added.
    texts: Vec<Buffer>,
    text_bytes: usize,
}

/// Evaluates `$body` with `$word` as the unsigned integer that is as wide as a value or a view.
macro_rules! with_word {
    ($data_type:expr, $word:ident => $body:expr) => {
        with_word!($data_type, $word => $body; 1 u8, 2 u16, 4 u32, 8 u64, _ u128)
    };
    ($data_type:expr, $word:ident => $body:expr; $($width:tt $native:ty),*) => {
        match $data_type.primitive_width().unwrap_or(0) {
            $($width => {
                type $word = $native;
                $body
            })*
        }
    };
}

impl KeyColumn {
    pub fn takes(data_type: &DataType) -> bool {
        is_integer(data_type) || data_type.is_floating() || has_views(data_type)
    }

    pub fn new(data_type: &DataType) -> Self {
        let (values, nulls) = (MutableBuffer::new(0), NullBufferBuilder::new(0));
        Self { data_type: data_type.clone(), values, nulls, texts: Vec::new(), text_bytes: 0 }
    }

    /// Appends the values of these `rows`.
    pub fn append(&mut self, column: &ArrayRef, rows: &[u32]) {
        let data = column.to_data();
        match data.nulls() {
            Some(nulls) => {
                let present = where_true(rows, |row| nulls.is_valid(row as usize));
                self.nulls.append_buffer(&NullBuffer::new(present));
            }
            None => self.nulls.append_n_non_nulls(rows.len()),
        }
        with_word!(self.data_type, Word => {
            let values = data.buffer::<Word>(0);
            self.values.extend(rows.iter().map(|&row| values[row as usize]));
        });
        if has_views(&self.data_type) {
            self.copy_texts(&data, rows);
        }
    }

    /// Makes the views that were just appended from `rows` independent of their batch.
    fn copy_texts(&mut self, data: &ArrayData, rows: &[u32]) {
        let views: &mut [u128] = self.values.typed_data_mut();
        let first = views.len() - rows.len();
        let views = &mut views[first..];
        if let Some(nulls) = data.nulls() {
            let absent = views.iter_mut().zip(rows).filter(|it| nulls.is_null(*it.1 as usize));
            absent.for_each(|(view, _)| *view = 0);
        }
        let bytes = views.iter().filter(|view| is_long(**view)).map(|&it| it as u32 as usize).sum();
        if bytes == 0 {
            return;
        }
        let mut copied: Vec<u8> = Vec::with_capacity(bytes);
        for view in views.iter_mut().filter(|view| is_long(**view)) {
            if copied.len() > i32::MAX as usize {
                copied.shrink_to_fit();
                self.texts.push(std::mem::take(&mut copied).into());
            }
            let place = (copied.len() as u128) << 96 | (self.texts.len() as u128) << 64;
            copied.extend_from_slice(long_text(*view, &data.buffers()[1..]));
            *view = u128::from(*view as u64) | place;
        }
        self.text_bytes += bytes;
        self.texts.push(copied.into());
    }

    /// Whether each of these `rows` has the same bits as the key of its group.
    pub fn agrees(&self, column: &ArrayRef, rows: &[u32], groups: &[usize]) -> bool {
        // The keys are gathered first, in loops whose cache misses overlap.
        let (data, groups) = (column.to_data(), gather(groups, rows, |group| group as u32));
        if rows.is_empty() {
            return true;
        } else if has_views(&self.data_type) {
            let (all, own) = (Views::new(column), self.values.typed_data::<u128>());
            let texts = Views { views: gather(&all.views, rows, |it| it).into(), ..all };
            let keys = Views { views: gather(own, &groups, |it| it).into(), buffers: &self.texts };
            return !equal_strings(&texts, &keys).contains(&false)
                && self.all(&data, rows, &groups, |_| true);
        }
        with_word!(self.data_type, Word => {
            let (values, own) = (data.buffer::<Word>(0), self.values.typed_data::<Word>());
            let keys = gather(own, &groups, |it| it);
            self.all(&data, rows, &groups, |at| values[rows[at] as usize] == keys[at])
        })
    }

    /// `groups` has one for each of `rows`, and `are_equal` is given a position among them.
    #[inline(always)]
    fn all(
        &self,
        data: &ArrayData,
        rows: &[u32],
        groups: &[u32],
        are_equal: impl Fn(usize) -> bool,
    ) -> bool {
        if data.nulls().is_none() && self.nulls.as_slice().is_none() {
            return (0..rows.len()).all(are_equal);
        }
        (0..rows.len()).all(|at| {
            match (data.is_valid(rows[at] as usize), self.nulls.is_valid(groups[at] as usize)) {
                (true, true) => are_equal(at),
                (row_has_value, key_has_value) => row_has_value == key_has_value,
            }
        })
    }

    /// What it holds, and room for its values to be moved as they grow.
    pub fn bytes_needed(&self) -> usize {
        let texts = self.text_bytes + size_of_val(&self.texts[..]);
        self.values.capacity() + self.values.len() + self.nulls.allocated_size() + texts
    }

    pub fn finish(mut self) -> ArrayRef {
        let array = ArrayData::builder(self.data_type).len(self.nulls.len());
        let array = array.nulls(self.nulls.finish()).add_buffer(self.values.into());
        // SAFETY: there is a value for each of `nulls`. Each is a copy from a sound array of this
        // type, and a long view points at the copy of its whole text.
        make_array(unsafe { array.add_buffers(self.texts).build_unchecked() })
    }
}

fn has_views(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Utf8View | DataType::BinaryView)
}

#[inline(always)]
fn is_long(view: u128) -> bool {
    view as u32 > MAX_INLINE_VIEW_LEN
}

#[inline(always)]
fn long_text(view: u128, buffers: &[Buffer]) -> &[u8] {
    &buffers[(view >> 64) as u32 as usize][(view >> 96) as usize..][..view as u32 as usize]
}
