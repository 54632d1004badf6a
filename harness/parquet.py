"""Finds the parts of a Parquet file, for tests that damage or rewrite them."""

from dataclasses import dataclass

import pyarrow as pa
import pyarrow.parquet as pq


@dataclass
class Page:
    column: str
    header: range
    body: range


def written(table: pa.Table, **options) -> bytes:
    sink = pa.BufferOutputStream()
    pq.write_table(table, sink, **options)
    return sink.getvalue().to_pybytes()


def varint(number: int) -> bytes:
    digits = [number >> shift & 0x7F for shift in range(0, max(number.bit_length(), 1), 7)]
    return bytes([*(digit | 0x80 for digit in digits[:-1]), digits[-1]])


def footer(file: bytes) -> range:
    return range(len(file) - 8 - int.from_bytes(file[-8:-4], "little"), len(file) - 8)


def pages(file: bytes) -> list[Page]:
    metadata, found = pq.read_metadata(pa.BufferReader(file)), []
    for group in map(metadata.row_group, range(metadata.num_row_groups)):
        for chunk in map(group.column, range(group.num_columns)):
            at = chunk.dictionary_page_offset or chunk.data_page_offset
            end = at + chunk.total_compressed_size
            while at < end:
                fields, body = _struct(file, at)
                found.append(
                    Page(chunk.path_in_schema, range(at, body), range(body, body + fields[3]))
                )
                at = body + fields[3]
    return found


def _number(file: bytes, at: int) -> tuple[int, int]:
    end = next(it for it in range(at, len(file)) if file[it] < 0x80) + 1
    return sum((byte & 0x7F) << 7 * place for place, byte in enumerate(file[at:end])), end


def _struct(file: bytes, at: int) -> tuple[dict[int, int], int]:
    """The natural numbers in a page header's struct by their field ids, and where it ends."""
    fields, field = {}, 0
    while tag := file[at]:
        field, kind, at = field + (tag >> 4), tag & 15, at + 1
        if kind == 12:
            _, at = _struct(file, at)
        elif kind > 2:
            number, at = _number(file, at)
            fields[field] = number >> 1
            at += number if kind == 8 else 0
    return fields, at + 1
