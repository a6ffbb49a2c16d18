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

TARGET uint64_t KERNEL(project)(TILE, const int32_t *matrix, int is_float, const int64_t *row_key, const Key *key,
                                int64_t *right, int64_t *left) {
    CLIP_TILE;
    int32_t malformed = 0;
    for (int64_t top = start, height; top < stop; top += height) {
        const int32_t *block = matrix + top * columns;
        int64_t done = 0;
        height = stop - top < 8 ? 1 : 8;
#ifdef LANES
        if (height == 8) done = KERNEL(narrow_rows)(block, columns, row_key + top, key, right + top, left, &malformed);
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

TARGET INLINE int64_t KERNEL(requantised_as)(TILE, const void *source, int is_float, const float *result, int shift,
                                             int32_t low, int32_t high, const float *bias, const float *target,
                                             int target_shift, const float *gate) {
    int64_t energy = 0;
    int32_t wrong = 0, half = 1 << (shift - 1);
    for (int64_t at = start * columns; at < stop * columns; at += columns) {
        int32_t squares = 0;
        for (int64_t c = 0; c < columns; c++) {
            int32_t value = is_float ? (int32_t)((const float *)source)[at + c] : ((const int32_t *)source)[at + c];
            if (bias) value += (int32_t)bias[c];
            if (target) value -= SHIFTED((int32_t)target[at + c], target_shift);
            value = clamp((value + half) >> shift, low, high);
            if (gate) value &= -(((const int32_t *)gate)[at + c] > 0);
            wrong |= value ^ (int32_t)result[at + c];
            if (is_float) squares += (int16_t)value * (int16_t)value;
        }
        energy += squares;
    }
    return wrong ? -1 : energy;
}

TARGET int64_t KERNEL(requantised)(TILE, const void *source, int is_float, const float *result, int shift,
                                   int32_t low, int32_t high, const float *bias, const float *target,
                                   int target_shift, const float *gate) {
    CLIP_TILE;
    // One loop for each usual choice of operands, so that none tests a pointer for every element.
#define AS(is_float, bias, target, gate) \
    KERNEL(requantised_as)(start, stop, rows, columns, source, is_float, result, shift, low, high, bias, target, \
                           target_shift, gate)
    if (!is_float && !bias && !target && !gate) return AS(0, 0, 0, 0);
    if (is_float && bias && !target && !gate) return AS(1, bias, 0, 0);
    if (is_float && bias && !target && gate) return AS(1, bias, 0, gate);
    if (is_float && bias && target && !gate) return AS(1, bias, target, 0);
    if (is_float && !bias && !target && gate) return AS(1, 0, 0, gate);
    return AS(is_float, bias, target, gate);
#undef AS
}

#undef KERNEL
#undef TARGET
#undef LANES
#undef VECTOR
#undef V
#undef HALF
#undef MULTIPLY_PAIRS
