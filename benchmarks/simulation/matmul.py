"""Float32 matrix kernels for sizes at which a BLAS call costs more than its arithmetic.

Matrices are flat and row-major. Numba does not keep a tile of sums in registers, so the tiles are emitted as LLVM IR.
"""

import hashlib
from pathlib import Path
from unittest import mock

import numba
from llvmlite import ir
from numba.core import cgutils
from numba.extending import intrinsic

LANE_COUNT = 16
_VECTOR = ir.VectorType(ir.FloatType(), LANE_COUNT)


def compile_function(function):
    """Compiles a kernel whose results do not depend on the state of Numba's cache. See journal/method-interfaces.md.

    A caller holds its own copy of each callee, optimized a second time, which can reorder a sum. A process that loads
    the cache calls that copy, and one that compiles calls the original. `forceinline` leaves no such call.

    Numba invalidates an entry only when the function's own file changes, so the cache directory is named after what
    else is compiled in: this file, and the numbers that the function's module has imported.
    """
    constants = {name: value for name, value in function.__globals__.items() if isinstance(value, int | float)}
    digest = hashlib.sha256(Path(__file__).read_bytes() + repr(constants).encode()).hexdigest()[:16]
    cache_directory = Path(numba.config.CACHE_DIR or Path(__file__).with_name("__pycache__"), digest)
    options = {"fastmath": {"contract", "reassoc", "nsz"}, "error_model": "numpy", "_nrt": False}
    with mock.patch.object(numba.config, "CACHE_DIR", str(cache_directory)):
        return numba.njit(cache=True, forceinline=True, **options)(function)


def _get_pointers(context, builder, signature, arguments):
    pairs = zip(signature.args, arguments, strict=True)
    return [
        context.make_array(kind)(context, builder, value).data if hasattr(kind, "ndim") else value
        for kind, value in pairs
    ]


def _get_vector_pointer(builder, base, stride, row):
    row = stride.type(row) if isinstance(row, int) else row
    return builder.bitcast(builder.gep(base, [builder.mul(stride, row)]), _VECTOR.as_pointer())


def _shuffle(builder, first, second, lanes):
    return builder.shuffle_vector(first, second, ir.VectorType(ir.IntType(32), len(lanes))(lanes))


def _broadcast(builder, scalar):
    first_lane = builder.insert_element(_VECTOR(None), scalar, ir.IntType(32)(0))
    return _shuffle(builder, first_lane, first_lane, [0] * LANE_COUNT)


def _define_tile(row_count):
    def emit(context, builder, signature, arguments):
        output, a, b, inner_count, column_count, row_stride, inner_stride = _get_pointers(
            context, builder, signature, arguments
        )
        sums = [cgutils.alloca_once_value(builder, _VECTOR(None)) for _ in range(row_count)]
        with cgutils.for_range(builder, inner_count) as loop:
            column = builder.gep(a, [builder.mul(loop.index, inner_stride)])
            right = builder.load(_get_vector_pointer(builder, b, column_count, loop.index), align=4)
            for row, total in enumerate(sums):
                scalar = builder.load(builder.gep(column, [builder.mul(row_stride, row_stride.type(row))]))
                product = builder.fmul(_broadcast(builder, scalar), right, flags=["contract"])
                builder.store(builder.fadd(builder.load(total), product, flags=["contract"]), total)
        for row, total in enumerate(sums):
            builder.store(builder.load(total), _get_vector_pointer(builder, output, column_count, row), align=4)

    @intrinsic
    def multiply_tile(_, output, a, b, inner_count, column_count, row_stride, inner_stride):
        return numba.void(output, a, b, *[numba.int64] * 4), emit

    return multiply_tile


# A tile's sums must fit into AVX2's 16 registers: 8 x 32 values spill, and take twice the time.
_multiply_4x16 = _define_tile(4)
_multiply_2x16 = _define_tile(2)


@intrinsic
def _transpose_tile(_, output, source, row_count, column_count):
    def emit(context, builder, signature, arguments):
        output, source, row_count, column_count = _get_pointers(context, builder, signature, arguments)
        pointer_type = ir.VectorType(ir.FloatType(), 8).as_pointer()

        def get_pointers(base, stride):
            return [builder.bitcast(_get_vector_pointer(builder, base, stride, row), pointer_type) for row in range(8)]

        rows = [builder.load(pointer, align=4) for pointer in get_pointers(source, column_count)]
        masks = [0, 8, 1, 9, 4, 12, 5, 13], [2, 10, 3, 11, 6, 14, 7, 15]
        rows = [_shuffle(builder, rows[row], rows[row + 1], mask) for row in (0, 2, 4, 6) for mask in masks]
        masks = [0, 1, 8, 9, 4, 5, 12, 13], [2, 3, 10, 11, 6, 7, 14, 15]
        rows = [_shuffle(builder, rows[row], rows[row + 2], mask) for row in (0, 1, 4, 5) for mask in masks]
        masks = [0, 1, 2, 3, 8, 9, 10, 11], [4, 5, 6, 7, 12, 13, 14, 15]
        rows = [_shuffle(builder, rows[row], rows[row + 4], mask) for mask in masks for row in range(4)]
        for values, pointer in zip(rows, get_pointers(output, row_count), strict=True):
            builder.store(values, pointer, align=4)

    return numba.void(output, source, numba.int64, numba.int64), emit


@compile_function
def multiply(output, a, b, row_count, inner_count, column_count, is_a_transposed):
    """Computes `output = a @ b`. `row_count` must be even and `column_count` a multiple of LANE_COUNT."""
    row_stride, inner_stride = (1, row_count) if is_a_transposed else (inner_count, 1)
    for row in range(0, row_count, 4):
        for column in range(0, column_count, LANE_COUNT):
            target = output[row * column_count + column :]
            left = a[row * row_stride :]
            right = b[column:]
            if row + 4 <= row_count:
                _multiply_4x16(target, left, right, inner_count, column_count, row_stride, inner_stride)
            else:
                _multiply_2x16(target, left, right, inner_count, column_count, row_stride, inner_stride)


@compile_function
def transpose(output, source, row_count, column_count):
    """Writes the transpose of `source`, whose two sizes must be multiples of 8."""
    for row in range(0, row_count, 8):
        for column in range(0, column_count, 8):
            _transpose_tile(
                output[column * row_count + row :], source[row * column_count + column :], row_count, column_count
            )


def _load_vectors(builder, pointer, count):
    """Emits a loop over `count` values, and yields each vector's index, pointer and values."""
    stride = count.type(LANE_COUNT)
    with cgutils.for_range(builder, builder.udiv(count, stride)) as loop:
        target = _get_vector_pointer(builder, pointer, stride, loop.index)
        yield loop.index, target, builder.load(target, align=4)


@intrinsic(prefer_literal=True)
def copy_row(_, output, source, count, is_added):
    """Copies `count` values, a multiple of LANE_COUNT, to `output`, or adds them if the constant `is_added` is true."""

    def emit(context, builder, signature, arguments):
        output, source, count, _ = _get_pointers(context, builder, signature, arguments)
        for index, target, old in _load_vectors(builder, output, count):
            new = builder.load(_get_vector_pointer(builder, source, count.type(LANE_COUNT), index), align=4)
            builder.store(builder.fadd(old, new) if is_added.literal_value else new, target, align=4)

    return numba.void(output, source, numba.int64, is_added), emit


@intrinsic
def add_and_clamp(_, row, bias, floor, count):
    """Computes `row = max(row + bias, floor)` for `count` values, a multiple of LANE_COUNT."""

    def emit(context, builder, signature, arguments):
        row, bias, floor, count = _get_pointers(context, builder, signature, arguments)
        bias = _broadcast(builder, bias)
        floor = _broadcast(builder, floor)
        for _, target, old in _load_vectors(builder, row, count):
            new = builder.fadd(old, bias)
            builder.store(builder.select(builder.fcmp_ordered("<", new, floor), floor, new), target, align=4)

    return numba.void(row, numba.float32, numba.float32, numba.int64), emit


@intrinsic
def sum_row(_, row, count):
    """Returns the sum of `count` values, a multiple of LANE_COUNT."""

    def emit(context, builder, signature, arguments):
        row, count = _get_pointers(context, builder, signature, arguments)
        sums = cgutils.alloca_once_value(builder, _VECTOR(None))
        for _, _, values in _load_vectors(builder, row, count):
            builder.store(builder.fadd(builder.load(sums), values), sums)
        total = builder.load(sums)
        for shift in (8, 4, 2, 1):
            total = builder.fadd(total, _shuffle(builder, total, total, [lane ^ shift for lane in range(16)]))
        return builder.extract_element(total, ir.IntType(32)(0))

    return numba.float32(row, numba.int64), emit
