//! Walks DataFusion's expressions and plans.
//!
//! The methods that take a trait object must not be generic or inlined, or else their callers'
//! crates would compile the walk again.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{self, Transformed, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::physical_plan::{ExecutionPlan, PhysicalExpr};

type Inspect<'f, 'n, T> = &'f mut dyn FnMut(&'n T) -> Result<TreeNodeRecursion>;
type InspectEach<'f, T> = &'f mut dyn FnMut(&T) -> Result<TreeNodeRecursion>;
type Rewrite<'f, T> = &'f mut dyn FnMut(T) -> Result<Transformed<T>>;

/// Stands in for [DataFusion's trait](tree_node::TreeNode), which documents the methods.
pub trait TreeNode: Compiled {
    fn apply<'n>(
        &'n self,
        mut f: impl FnMut(&'n Self) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Compiled::apply_dyn(self, &mut f)
    }

    fn apply_children<'n>(
        &'n self,
        mut f: impl FnMut(&'n Self) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Compiled::apply_children_dyn(self, &mut f)
    }

    fn exists(&self, mut f: impl FnMut(&Self) -> Result<bool>) -> Result<bool> {
        Compiled::exists_dyn(self, &mut f)
    }

    fn map_children(
        self,
        mut f: impl FnMut(Self) -> Result<Transformed<Self>>,
    ) -> Result<Transformed<Self>> {
        Compiled::map_children_dyn(self, &mut f)
    }

    fn transform_down(
        self,
        mut f: impl FnMut(Self) -> Result<Transformed<Self>>,
    ) -> Result<Transformed<Self>> {
        Compiled::transform_down_dyn(self, &mut f)
    }

    fn transform_up(
        self,
        mut f: impl FnMut(Self) -> Result<Transformed<Self>>,
    ) -> Result<Transformed<Self>> {
        Compiled::transform_up_dyn(self, &mut f)
    }

    fn transform_down_up(
        self,
        mut down: impl FnMut(Self) -> Result<Transformed<Self>>,
        mut up: impl FnMut(Self) -> Result<Transformed<Self>>,
    ) -> Result<Transformed<Self>> {
        Compiled::transform_down_up_dyn(self, &mut down, &mut up)
    }
}

impl<T: Compiled> TreeNode for T {}

/// A type of tree whose walks this crate has compiled.
pub trait Compiled: Sized {
    fn apply_dyn<'n>(&'n self, f: Inspect<'_, 'n, Self>) -> Result<TreeNodeRecursion>;
    fn apply_children_dyn<'n>(&'n self, f: Inspect<'_, 'n, Self>) -> Result<TreeNodeRecursion>;
    fn exists_dyn(&self, f: &mut dyn FnMut(&Self) -> Result<bool>) -> Result<bool>;
    fn map_children_dyn(self, f: Rewrite<Self>) -> Result<Transformed<Self>>;
    fn transform_down_dyn(self, f: Rewrite<Self>) -> Result<Transformed<Self>>;
    fn transform_up_dyn(self, f: Rewrite<Self>) -> Result<Transformed<Self>>;
    fn transform_down_up_dyn(
        self,
        down: Rewrite<Self>,
        up: Rewrite<Self>,
    ) -> Result<Transformed<Self>>;
}

macro_rules! compile {
    ($($tree:ty),*) => {$(
        impl Compiled for $tree {
            #[inline(never)]
            fn apply_dyn<'n>(&'n self, f: Inspect<'_, 'n, Self>) -> Result<TreeNodeRecursion> {
                tree_node::TreeNode::apply(self, f)
            }

            #[inline(never)]
            fn apply_children_dyn<'n>(
                &'n self,
                f: Inspect<'_, 'n, Self>,
            ) -> Result<TreeNodeRecursion> {
                tree_node::TreeNode::apply_children(self, f)
            }

            #[inline(never)]
            fn exists_dyn(&self, f: &mut dyn FnMut(&Self) -> Result<bool>) -> Result<bool> {
                tree_node::TreeNode::exists(self, f)
            }

            #[inline(never)]
            fn map_children_dyn(self, f: Rewrite<Self>) -> Result<Transformed<Self>> {
                tree_node::TreeNode::map_children(self, f)
            }

            #[inline(never)]
            fn transform_down_dyn(self, f: Rewrite<Self>) -> Result<Transformed<Self>> {
                tree_node::TreeNode::transform_down(self, f)
            }

            #[inline(never)]
            fn transform_up_dyn(self, f: Rewrite<Self>) -> Result<Transformed<Self>> {
                tree_node::TreeNode::transform_up(self, f)
            }

            #[inline(never)]
            fn transform_down_up_dyn(
                self,
                down: Rewrite<Self>,
                up: Rewrite<Self>,
            ) -> Result<Transformed<Self>> {
                tree_node::TreeNode::transform_down_up(self, down, up)
            }
        }
    )*};
}

compile![Expr, LogicalPlan, Arc<dyn PhysicalExpr>, Arc<dyn ExecutionPlan>];

/// The walks that are inherent methods of [`LogicalPlan`]. A trait cannot shadow those, so these
/// have the suffix `_dyn`.
pub trait PlanWalks: Sized {
    fn apply_expressions_dyn(&self, f: InspectEach<Expr>) -> Result<TreeNodeRecursion>;
    fn apply_with_subqueries_dyn(&self, f: InspectEach<Self>) -> Result<TreeNodeRecursion>;
    fn map_expressions_dyn(self, f: Rewrite<Expr>) -> Result<Transformed<Self>>;
    fn transform_down_with_subqueries_dyn(self, f: Rewrite<Self>) -> Result<Transformed<Self>>;
    fn transform_up_with_subqueries_dyn(self, f: Rewrite<Self>) -> Result<Transformed<Self>>;
}

impl PlanWalks for LogicalPlan {
    #[inline(never)]
    fn apply_expressions_dyn(&self, f: InspectEach<Expr>) -> Result<TreeNodeRecursion> {
        self.apply_expressions(f)
    }

    #[inline(never)]
    fn apply_with_subqueries_dyn(&self, f: InspectEach<Self>) -> Result<TreeNodeRecursion> {
        self.apply_with_subqueries(f)
    }

    #[inline(never)]
    fn map_expressions_dyn(self, f: Rewrite<Expr>) -> Result<Transformed<Self>> {
        self.map_expressions(f)
    }

    #[inline(never)]
    fn transform_down_with_subqueries_dyn(self, f: Rewrite<Self>) -> Result<Transformed<Self>> {
        self.transform_down_with_subqueries(f)
    }

    #[inline(never)]
    fn transform_up_with_subqueries_dyn(self, f: Rewrite<Self>) -> Result<Transformed<Self>> {
        self.transform_up_with_subqueries(f)
    }
}
