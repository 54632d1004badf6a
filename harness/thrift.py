"""Thrift's compact encoding, in which Parquet has its footers, for tests that forge them.

A struct is a dict from a field's id to its type and value. A list is its items' type, and those.
"""

import io

from harness.parquet import varint

TRUE, FALSE, BYTE, I16, I32, I64, DOUBLE, BINARY, LIST, STRUCT = 1, 2, 3, 4, 5, 6, 7, 8, 9, 12


def decode(content: bytes) -> dict:
    return _read(io.BytesIO(content), STRUCT)


def encode(value, kind: int = STRUCT) -> bytes:
    if kind in (TRUE, FALSE, BYTE, DOUBLE):
        return value
    if kind in (I16, I32, I64):
        return varint(value << 1 ^ value >> 63)
    if kind == BINARY:
        return varint(len(value)) + value
    if kind == LIST:
        own, items = value
        head = bytes([min(len(items), 15) << 4 | own])
        head += varint(len(items)) if len(items) >= 15 else b""
        return head + b"".join(encode(item, own) for item in items)
    content, last = b"", 0
    for field, (own, inside) in sorted(value.items()):
        is_near = field - last < 16
        content += (
            bytes([field - last << 4 | own]) if is_near else bytes([own]) + encode(field, I16)
        )
        content, last = content + encode(inside, own), field
    return content + b"\0"


def _natural(source: io.BytesIO) -> int:
    (byte,) = source.read(1)
    return byte if byte < 0x80 else byte & 0x7F | _natural(source) << 7


def _read(source: io.BytesIO, kind: int):
    if kind in (TRUE, FALSE, BYTE, DOUBLE):
        return source.read(8 if kind == DOUBLE else 1)
    if kind in (I16, I32, I64):
        number = _natural(source)
        return number >> 1 ^ -(number & 1)
    if kind == BINARY:
        return source.read(_natural(source))
    if kind == LIST:
        count, own = divmod(source.read(1)[0], 16)
        return own, [_read(source, own) for _ in range(_natural(source) if count == 15 else count)]
    fields, field = {}, 0
    while tag := source.read(1)[0]:
        step, own = divmod(tag, 16)
        field = field + step if step else _read(source, I16)
        # A field's truth is in its tag.
        fields[field] = own, b"" if own in (TRUE, FALSE) else _read(source, own)
    return fields
