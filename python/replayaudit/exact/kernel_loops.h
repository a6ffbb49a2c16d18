// Included by kernels.c once for each instruction set. Without LANES, only the plain loops remain.

#ifdef LANES
#include "kernel_vectors.h"
#endif

TARGET uint64_t KERNEL(sketch)(TILE, const int32_t *matrix, int is_float, const int64_t *row_key, const Key *key) {
    CLIP_TILE;
    __int128 sum = 0;
    int32_t malformed = 0;
    for (int64_t top = start, height; top < stop; top += height) {
        const int32_t *block = matrix + top * columns;
        __int128 sums[4] = {0};
        int64_t done = 0;
        height = stop - top < 4 ? 1 : 4;
#ifdef LANES
#define AS(height, is_float) KERNEL(wide_rows)(block, height, columns, is_float, key, sums, &malformed)
        done = height == 4 ? (is_float ? AS(4, 1) : AS(4, 0)) : (is_float ? AS(1, 1) : AS(1, 0));
#undef AS
#endif
        for (int r = 0; r < height; r++) {
            sums[r] += rest_of_row(block + r * columns, done, columns, is_float, key->values, &malformed);
            sum += (__int128)reduce(sums[r]) * row_key[top + r];
        }
        sum = (sum & PRIME) + (sum >> 61);
    }
    return reduce(sum) | (malformed ? MALFORMED : 0);
}

TARGET static uint64_t KERNEL(project)(TILE, const int32_t *matrix, int is_float, const int64_t *row_key, const Key *key,
                                       int64_t *right, int64_t *left) {
    CLIP_TILE;
    int32_t malformed = 0;
    for (int64_t top = start, height; top < stop; top += height) {
        const int32_t *block = matrix + top * columns;
        int64_t done = 0;
        height = stop - top < 8 ? 1 : 8;
#ifdef LANES
        if (height == 8)
            done = KERNEL(narrow_rows)(matrix, top, columns, row_key, key, right, left, &malformed, 0, 0, 0, 0, 0);
#endif
        for (int r = 0; r < height; r++) {
            int64_t sum = 0;
            for (int64_t c = done; c < columns; c++) {
                int64_t value = integer(block[r * columns + c], is_float, &malformed);
                malformed |= (value + 128) >> 8;
                sum += value * key->values[c];
                left[c] += value * row_key[top + r];
            }
            right[top + r] += sum;
        }
    }
    return dot(right + start, row_key + start, stop - start) | (malformed ? MALFORMED : 0);
}

// The sum of the squares of the result, or -1 if it is not what `op` must give.
TARGET static int64_t KERNEL(relation)(TILE, Requantise op) {
    int64_t energy = 0;
    int32_t wrong = 0, half = 1 << (op.shift - 1);
    for (int64_t at = start * columns; at < stop * columns; at += columns) {
        int32_t squares = 0;
        for (int64_t c = 0; c < columns; c++) {
            int32_t value = op.is_float ? (int32_t)((const float *)op.source)[at + c] : op.source[at + c];
            if (op.bias) value += (int32_t)op.bias[c];
            if (op.target) value -= SHIFTED((int32_t)op.target[at + c], op.target_shift);
            value = clamp((value + half) >> op.shift, op.low, op.high);
            if (op.gate) value &= -(op.gate[at + c] > 0);
            wrong |= value ^ (int32_t)((const float *)op.result)[at + c];
            if (op.is_float) squares += (int16_t)value * (int16_t)value;
        }
        energy += squares;
    }
    return wrong ? -1 : energy;
}

// As `relation`, and puts the sketches of the source and the result in `found`. The result is projected if `right` is given.
TARGET static int64_t KERNEL(requantised)(TILE, const Requantise *given, const int64_t *row_key, const Key *source_key,
                                          const Key *result_key, int64_t *right, int64_t *left, uint64_t found[2]) {
    CLIP_TILE;
    Requantise op = *given;
    __int128 source_sum = 0;
    int64_t top = start, energy = 0;
    int32_t wrong = 0;
#ifdef LANES
    for (; right && top + 8 <= stop && columns % LANES == 0 && op.low >= -128 && op.high < 128; top += 8) {
        __int128 sums[8] = {0};
        // A cast of integers is read tile by tile, and all else when it has left the cache.
        // One loop for each usual choice of operands, so that none tests a pointer for every element.
#define WITH(floats, with_bias, with_target, with_gate)                                                           \
    if (op.is_float == floats && !!op.bias == with_bias && !!op.target == with_target && !!op.gate == with_gate) \
    KERNEL(narrow_rows)(op.result, top, columns, row_key, result_key, right, left, &wrong, &op, source_key, sums, &energy, \
                        floats ? 0 : (stop - start) * columns)
        WITH(0, 0, 0, 0);
        else WITH(1, 1, 0, 0);
        else WITH(1, 1, 0, 1);
        else WITH(1, 1, 1, 0);
        else WITH(1, 0, 0, 1);
        else break;
#undef WITH
        for (int r = 0; r < 8; r++) source_sum += (__int128)reduce(sums[r]) * row_key[top + r];
        source_sum = reduce(source_sum);
    }
#endif
    // The rest takes three passes. Their order leaves no gap in which a stored value could change unseen.
    uint64_t result = right ? KERNEL(project)(top, stop, rows, columns, op.result, 1, row_key, result_key, right, left)
                            : KERNEL(sketch)(top, stop, rows, columns, op.result, 1, row_key, result_key);
    int64_t squares = KERNEL(relation)(top, stop, rows, columns, op);
    uint64_t source = KERNEL(sketch)(top, stop, rows, columns, op.source, op.is_float, row_key, source_key);
    found[0] = reduce(source_sum + (source & ~MALFORMED));
    found[1] = right ? dot(right + start, row_key + start, stop - start) : result & ~MALFORMED;
    return wrong || squares < 0 || (source | result) & MALFORMED ? -1 : energy + squares;
}

// Adds the rows `start` to `stop` of one reading to `results`. Its first row starts the projections afresh.
TARGET static void KERNEL(read_block)(const Reading *r, int64_t start, int64_t stop, uint64_t *results) {
    if (start >= r->rows) return;
    if (start == 0 && r->right) {
        memset(r->right, 0, r->rows * sizeof *r->right);
        memset(r->left, 0, r->columns * sizeof *r->left);
    }
    uint64_t found[2], *mine = results + r->at;
    if (r->op.source) {
        int64_t energy = KERNEL(requantised)(start, stop, r->rows, r->columns, &r->op, r->row_key, r->source_key, r->key,
                                             r->right, r->left, found);
        results[r->source_at + SKETCH] = (results[r->source_at + SKETCH] + found[0]) % PRIME;
        if (energy < 0) mine[WRONG] = results[r->source_at + WRONG] = 1;
        else mine[ENERGY] += energy;
    } else if (r->right) {
        found[1] = KERNEL(project)(start, stop, r->rows, r->columns, r->op.result, 1, r->row_key, r->key, r->right, r->left);
    } else {
        found[1] = KERNEL(sketch)(start, stop, r->rows, r->columns, r->op.result, r->is_float, r->row_key, r->key);
    }
    if (found[1] & MALFORMED) mine[WRONG] = 1;
    mine[SKETCH] = (mine[SKETCH] + (found[1] & ~MALFORMED)) % PRIME;
}

TARGET void KERNEL(read)(const Reading *readings, int64_t count, int64_t start, int64_t stop, uint64_t *results) {
    int64_t rows = 0, height = BLOCK_ELEMENTS / readings->columns / 8 * 8;
    for (int64_t i = 0; i < count; i++) rows = readings[i].rows > rows ? readings[i].rows : rows;
    CLIP_TILE;
    height = count == 1 ? rows : height ? height : 8;
    for (int64_t top = start; top < stop; top += height)
        for (int64_t i = 0; i < count; i++)
            KERNEL(read_block)(readings + i, top, top + height < stop ? top + height : stop, results);
}

#undef KERNEL
#undef TARGET
#undef LANES
#undef PAIRS
#undef VECTOR
#undef V
#undef HALF
#undef MULTIPLY_PAIRS
#undef WHERE_GREATER
