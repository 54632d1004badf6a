//! A function of the catalog, as DataFusion calls it.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::new_empty_array;
use arrow::datatypes::DataType;
use datafusion::common::{DataFusionError, ScalarValue};
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, TypeSignature,
    Volatility, lit,
};
use pivotwell_dialect::raise;
use pivotwell_protocol::Result;

use super::{Call, Function, Kernel, Snapshot, TYPE_OF, name_of_type, set_config};

impl Function {
    pub fn bind(&'static self, snapshot: Arc<Snapshot>) -> Arc<ScalarUDF> {
        let arguments = vec![TypeSignature::Nullary, TypeSignature::VariadicAny];
        let has_effect = matches!(self.kernel, Kernel::Signal(_) | Kernel::Setting);
        let volatility = if has_effect { Volatility::Volatile } else { Volatility::Stable };
        let signature = Signature::one_of(arguments, volatility);
        Arc::new(ScalarUDF::new_from_impl(Bound { function: self, snapshot, signature }))
    }
}

/// A function within one statement, which is identified by its name.
struct Bound {
    function: &'static Function,
    snapshot: Arc<Snapshot>,
    signature: Signature,
}

impl Bound {
    fn compute(&self, args: Vec<ScalarValue>) -> Result<ScalarValue, DataFusionError> {
        let call = Call { snapshot: &self.snapshot, args };
        Ok(match self.function.kernel {
            Kernel::Text(kernel) => ScalarValue::Utf8(kernel(&call).map_err(raise)?),
            Kernel::Setting => ScalarValue::Utf8(set_config(&call, false).map_err(raise)?),
            Kernel::Number(kernel) => ScalarValue::Int64(kernel(&call).map_err(raise)?),
            Kernel::Truth(kernel) => ScalarValue::Boolean(kernel(&call)),
            Kernel::Inquiry(kernel) => ScalarValue::Boolean(kernel(&call).map_err(raise)?),
            Kernel::Signal(kind) => ScalarValue::Boolean(call.signal(kind).map_err(raise)?),
            Kernel::Texts(kernel) => {
                let items: Vec<_> = kernel(&call).into_iter().map(ScalarValue::from).collect();
                ScalarValue::List(ScalarValue::new_list_nullable(&items, &DataType::Utf8))
            }
        })
    }
}

impl ScalarUDFImpl for Bound {
    fn name(&self) -> &str {
        self.function.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType, DataFusionError> {
        Ok(match self.function.kernel {
            Kernel::Text(_) | Kernel::Setting => DataType::Utf8,
            Kernel::Number(_) => DataType::Int64,
            Kernel::Truth(_) | Kernel::Inquiry(_) | Kernel::Signal(_) => DataType::Boolean,
            Kernel::Texts(_) => DataType::new_list(DataType::Utf8, true),
        })
    }

    fn simplify(
        &self,
        args: Vec<Expr>,
        context: &SimplifyContext,
    ) -> Result<ExprSimplifyResult, DataFusionError> {
        // Folding would keep quiet about an error, and leave the call to workers that lack it.
        if self.signature.volatility != Volatility::Volatile
            && let Some(constants) = args.iter().map(|arg| arg.as_literal().cloned()).collect()
        {
            return Ok(ExprSimplifyResult::Simplified(lit(self.compute(constants)?)));
        }
        let (TYPE_OF, [value]) = (self.name(), &args[..]) else {
            return Ok(ExprSimplifyResult::Original(args));
        };
        let name = name_of_type(&context.get_data_type(value)?).map_err(raise)?;
        Ok(ExprSimplifyResult::Simplified(lit(ScalarValue::Utf8(name))))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue, DataFusionError> {
        let is_constant = call.args.iter().all(|arg| matches!(arg, ColumnarValue::Scalar(_)));
        let compute = |row| {
            let args = call.args.iter().map(|arg| match arg {
                ColumnarValue::Scalar(value) => Ok(value.clone()),
                ColumnarValue::Array(values) => ScalarValue::try_from_array(values, row),
            });
            self.compute(args.collect::<Result<_, _>>()?)
        };
        Ok(match call.number_rows {
            0 => ColumnarValue::Array(new_empty_array(call.return_type())),
            _ if is_constant => ColumnarValue::Scalar(compute(0)?),
            rows => {
                let values = (0..rows).map(compute).collect::<Result<Vec<_>, DataFusionError>>()?;
                ColumnarValue::Array(ScalarValue::iter_to_array(values)?)
            }
        })
    }
}

impl std::fmt::Debug for Bound {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(self.name())
    }
}

impl PartialEq for Bound {
    fn eq(&self, other: &Self) -> bool {
        self.name() == other.name()
    }
}

impl Eq for Bound {}

impl Hash for Bound {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name().hash(state);
    }
}
