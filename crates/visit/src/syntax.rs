//! Walks SQL syntax trees with the visitors of sqlparser.

#[cfg(test)]
mod tests;

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, Expr, ObjectName, Query, Select, Statement, TableFactor, ValueWithSpan, Visitor,
    VisitorMut,
};

/// A part of a syntax tree that a [`Visitor`] can walk.
#[diagnostic::on_unimplemented(note = "add the type to `roots!` in crates/visit/src/syntax.rs")]
pub trait Visit {
    fn visit_dyn(&self, visitor: &mut dyn Visitor<Break = ()>) -> ControlFlow<()>;

    fn visit<V: Visitor>(&self, visitor: &mut V) -> ControlFlow<V::Break> {
        let mut erased = Erased { visitor, outcome: ControlFlow::Continue(()) };
        let _ = self.visit_dyn(&mut erased);
        erased.outcome
    }
}

/// A part of a syntax tree that a [`VisitorMut`] can walk and change.
#[diagnostic::on_unimplemented(note = "add the type to `roots!` in crates/visit/src/syntax.rs")]
pub trait VisitMut {
    fn visit_dyn_mut(&mut self, visitor: &mut dyn VisitorMut<Break = ()>) -> ControlFlow<()>;

    fn visit<V: VisitorMut>(&mut self, visitor: &mut V) -> ControlFlow<V::Break> {
        let mut erased = Erased { visitor, outcome: ControlFlow::Continue(()) };
        let _ = self.visit_dyn_mut(&mut erased);
        erased.outcome
    }
}

/// Calls `f` on each expression in `node`, parents before their children.
pub fn visit_expressions<B>(
    node: &impl Visit,
    f: impl FnMut(&Expr) -> ControlFlow<B>,
) -> ControlFlow<B> {
    node.visit(&mut Expressions(f))
}

/// Calls `f` on each expression in `node`, children before their parents.
pub fn visit_expressions_mut<B>(
    node: &mut impl VisitMut,
    f: impl FnMut(&mut Expr) -> ControlFlow<B>,
) -> ControlFlow<B> {
    node.visit(&mut Expressions(f))
}

/// Calls `f` on the name of each relation in `node`.
pub fn visit_relations<B>(
    node: &impl Visit,
    f: impl FnMut(&ObjectName) -> ControlFlow<B>,
) -> ControlFlow<B> {
    node.visit(&mut Relations(f))
}

/// The types at which a walk can start. These functions must not be generic or inlined, or else
/// their callers' crates would compile the walk again.
macro_rules! roots {
    ($($node:ident),* $(,)?) => {$(
        impl Visit for ast::$node {
            #[inline(never)]
            fn visit_dyn(&self, visitor: &mut dyn Visitor<Break = ()>) -> ControlFlow<()> {
                ast::Visit::visit(self, &mut Dynamic(visitor))
            }
        }

        impl VisitMut for ast::$node {
            #[inline(never)]
            fn visit_dyn_mut(&mut self, visitor: &mut dyn VisitorMut<Break = ()>) -> ControlFlow<()> {
                ast::VisitMut::visit(self, &mut Dynamic(visitor))
            }
        }
    )*};
}

roots![
    Assignment,
    ColumnDef,
    Cte,
    Distinct,
    Expr,
    Function,
    FunctionArg,
    FunctionArgExpr,
    GroupByExpr,
    Join,
    LimitClause,
    OrderBy,
    OrderByExpr,
    Query,
    Select,
    SelectItem,
    SetExpr,
    Statement,
    TableFactor,
    TableWithJoins,
    Values,
    WindowSpec,
];

/// Containers are walked item by item.
macro_rules! containers {
    ($($container:ident),*) => {$(
        impl<T: Visit> Visit for $container<T> {
            fn visit_dyn(&self, visitor: &mut dyn Visitor<Break = ()>) -> ControlFlow<()> {
                self.iter().try_for_each(|item| item.visit_dyn(visitor))
            }
        }

        impl<T: VisitMut> VisitMut for $container<T> {
            fn visit_dyn_mut(&mut self, visitor: &mut dyn VisitorMut<Break = ()>) -> ControlFlow<()> {
                self.iter_mut().try_for_each(|item| item.visit_dyn_mut(visitor))
            }
        }
    )*};
}

containers![Option, Vec];

impl<T: Visit> Visit for Box<T> {
    fn visit_dyn(&self, visitor: &mut dyn Visitor<Break = ()>) -> ControlFlow<()> {
        T::visit_dyn(self, visitor)
    }
}

impl<T: VisitMut> VisitMut for Box<T> {
    fn visit_dyn_mut(&mut self, visitor: &mut dyn VisitorMut<Break = ()>) -> ControlFlow<()> {
        T::visit_dyn_mut(self, visitor)
    }
}

/// The only visitor that sqlparser's walk is compiled for. It forwards to a trait object.
struct Dynamic<'a, V: ?Sized>(&'a mut V);

/// Keeps the value that a visitor breaks with, so that all visitors fit one type of trait object.
struct Erased<'a, V, B> {
    visitor: &'a mut V,
    outcome: ControlFlow<B>,
}

impl<V, B> Erased<'_, V, B> {
    fn keep(&mut self, flow: ControlFlow<B>) -> ControlFlow<()> {
        flow.map_break(|value| self.outcome = ControlFlow::Break(value))
    }
}

/// Forwards each of a visitor's hooks. The lint fails the build if sqlparser gains another.
macro_rules! forward {
    ($visitor:ident, $($hook:ident($node:ty)),* $(,)?) => {
        #[deny(clippy::missing_trait_methods)]
        impl $visitor for Dynamic<'_, dyn $visitor<Break = ()> + '_> {
            type Break = ();

            $(fn $hook(&mut self, node: $node) -> ControlFlow<()> {
                self.0.$hook(node)
            })*
        }

        impl<V: $visitor> $visitor for Erased<'_, V, V::Break> {
            type Break = ();

            $(fn $hook(&mut self, node: $node) -> ControlFlow<()> {
                let flow = self.visitor.$hook(node);
                self.keep(flow)
            })*
        }
    };
}

macro_rules! hooks {
    ($visitor:ident $(, $mut:tt)?) => {
        forward! {
            $visitor,
            pre_visit_statement(&$($mut)? Statement),
            post_visit_statement(&$($mut)? Statement),
            pre_visit_query(&$($mut)? Query),
            post_visit_query(&$($mut)? Query),
            pre_visit_select(&$($mut)? Select),
            post_visit_select(&$($mut)? Select),
            pre_visit_table_factor(&$($mut)? TableFactor),
            post_visit_table_factor(&$($mut)? TableFactor),
            pre_visit_relation(&$($mut)? ObjectName),
            post_visit_relation(&$($mut)? ObjectName),
            pre_visit_expr(&$($mut)? Expr),
            post_visit_expr(&$($mut)? Expr),
            pre_visit_value(&$($mut)? ValueWithSpan),
            post_visit_value(&$($mut)? ValueWithSpan),
        }
    };
}

hooks!(Visitor);
hooks!(VisitorMut, mut);

struct Expressions<F>(F);

impl<B, F: FnMut(&Expr) -> ControlFlow<B>> Visitor for Expressions<F> {
    type Break = B;

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<B> {
        self.0(expr)
    }
}

impl<B, F: FnMut(&mut Expr) -> ControlFlow<B>> VisitorMut for Expressions<F> {
    type Break = B;

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<B> {
        self.0(expr)
    }
}

struct Relations<F>(F);

impl<B, F: FnMut(&ObjectName) -> ControlFlow<B>> Visitor for Relations<F> {
    type Break = B;

    fn pre_visit_relation(&mut self, name: &ObjectName) -> ControlFlow<B> {
        self.0(name)
    }
}
