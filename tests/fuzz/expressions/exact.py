"""Sums and statistics of floats, computed in fractions. PostgreSQL rounds at each row, so where
it differs from us these decide.
"""

import math
from fractions import Fraction


def _root(square: Fraction) -> Fraction:
    return Fraction(
        math.isqrt(square.numerator * square.denominator << 128), square.denominator << 64
    )


def aggregate(name: str, rows: list[tuple[float, ...]]) -> Fraction | float | None:
    """Of rows `(y,)` or `(y, x)`. An infinite or NaN result is a float."""
    if len(rows) <= (name.endswith("_samp") or name in ("stddev", "variance")):
        return None
    ys, xs = [row[0] for row in rows], [row[-1] for row in rows]

    def total(values: list[float]) -> Fraction | float:
        return sum(v for v in values if not math.isfinite(v)) or sum(map(Fraction, values))

    def products(one: list[float], other: list[float]) -> Fraction | float:
        if not all(map(math.isfinite, one + other)):
            return math.nan
        each = (Fraction(a) * Fraction(b) for a, b in zip(one, other, strict=True))
        return sum(each) - total(one) * total(other) / len(rows)

    n, syy, sxx, sxy = len(rows), products(ys, ys), products(xs, xs), products(xs, ys)
    plain = {"sum": total(ys), "avg": total(ys) / n, "regr_avgy": total(ys) / n}
    plain |= {"regr_avgx": total(xs) / n, "regr_sxx": sxx, "regr_syy": syy, "regr_sxy": sxy}
    if name in plain:
        return plain[name]
    if name.startswith(("var", "covar", "stddev")):
        spread = sxy / (n if name.endswith("_pop") else n - 1)
        return _root(spread) if name.startswith("stddev") and spread == spread else spread
    if sxx == 0 or (name == "corr" and syy == 0):
        return None
    if name == "regr_r2" and syy == 0:
        return Fraction(1)
    if sxy != sxy:
        return math.nan
    if name == "regr_slope":
        return sxy / sxx
    if name == "regr_intercept":
        return (total(ys) - total(xs) * sxy / sxx) / n
    return sxy / _root(sxx * syy) if name == "corr" else sxy * sxy / (sxx * syy)


def is_rounded(text: str | None, exact: Fraction | float | None, type_name: str) -> bool:
    """Whether the text is the exact value, to two units in the type's last place."""
    if text is None or exact is None:
        return text is None and exact is None
    if isinstance(exact, float) or not math.isfinite(float(text)):
        return isinstance(exact, float) and repr(float(text)) == repr(exact)
    bits, least = (22, 149) if type_name == "float4" else (51, 1074)
    return abs(Fraction(float(text)) - exact) <= max(abs(exact) / 2**bits, Fraction(1, 2**least))
