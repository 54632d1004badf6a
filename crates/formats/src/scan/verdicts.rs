//! What a filter of one column says of each value in a dictionary, so that rows need only look it up.

use arrow::array::{Array, ArrayRef, UInt32Array, new_null_array};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::DataType;
use datafusion::common::Result;

use pivotwell_operators::narrow_form::widen;
use pivotwell_runtime::bits::where_set;

pub(super) struct Verdicts {
    /// A bit for each code.
    by_code: Vec<u8>,
    /// Set if it is the same for every code.
    unanimous: Option<bool>,
    of_null: bool,
}

impl Verdicts {
    /// `None` if `test` fails, since no row need have the value that it failed on.
    pub fn new(
        dictionary: &ArrayRef,
        data_type: &DataType,
        test: impl Fn(ArrayRef) -> Result<BooleanBuffer>,
    ) -> Option<Self> {
        let passing = test(widen(dictionary, data_type).ok()?).ok()?;
        let of_null = test(new_null_array(data_type, 1)).ok()?.value(0);
        let count = passing.count_set_bits();
        let unanimous = (count == 0 || count == passing.len()).then_some(count > 0);
        let by_code = passing.sliced()[..passing.len().div_ceil(8)].to_vec();
        Some(Self { by_code, unanimous, of_null })
    }

    pub fn look_up(&self, codes: &UInt32Array) -> BooleanBuffer {
        let passing = match self.unanimous {
            Some(true) => BooleanBuffer::new_set(codes.len()),
            Some(false) => BooleanBuffer::new_unset(codes.len()),
            None => where_set(codes.values(), &self.by_code, |code| code),
        };
        match codes.nulls() {
            None => passing,
            Some(nulls) if self.of_null => &passing | &!nulls.inner(),
            Some(nulls) => &passing & nulls.inner(),
        }
    }
}
