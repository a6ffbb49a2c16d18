// Included by kernels.c once for each instruction set, with KERNEL and TARGET defined.

// One row times the column key, exactly. 512 terms of 53 bits fit in 64.
TARGET INLINE __int128 KERNEL(row)(const int32_t *row, int64_t columns, int is_float, const int32_t *low,
                                   const int32_t *high, int32_t *malformed) {
    __int128 sum = 0;
    int32_t bad = 0;
    for (int64_t start = 0; start < columns; start += 512) {
        int64_t stop = start + 512 < columns ? start + 512 : columns, by_low = 0, by_high = 0;
        for (int64_t c = start; c < stop; c++) {
            int64_t value = integer(row[c], is_float, &bad);
            by_low += value * low[c];
            by_high += value * high[c];
        }
        sum += by_low + (__int128)by_high * (1 << LIMB_BITS);
    }
    *malformed |= bad;
    return sum;
}

TARGET uint64_t KERNEL(sketch)(const int32_t *tile, int64_t rows, int64_t columns, int is_float,
                               const int64_t *row_key, const int32_t *low, const int32_t *high) {
    uint64_t sum = 0;
    int32_t malformed = 0;
    for (int64_t r = 0; r < rows; r++, tile += columns) {
        __int128 row = is_float ? KERNEL(row)(tile, columns, 1, low, high, &malformed)
                                : KERNEL(row)(tile, columns, 0, low, high, &malformed);
        sum = reduce((__int128)reduce(row) * row_key[r] + sum);
    }
    return sum | (malformed ? MALFORMED : 0);
}

TARGET uint64_t KERNEL(project)(const int32_t *tile, int64_t rows, int64_t columns, const int64_t *row_key,
                                const int32_t *low, const int32_t *high, int64_t *right, int64_t *restrict left) {
    uint64_t sum = 0;
    int32_t malformed = 0;
    for (int64_t r = 0; r < rows; r++, tile += columns) {
        __int128 row = KERNEL(row)(tile, columns, 1, low, high, &malformed);
        int64_t key = row_key[r];
        right[r] = (int64_t)row;
        sum = reduce((__int128)reduce(row) * key + sum);
        for (int64_t c = 0; c < columns; c++) {
            int32_t value = integer(tile[c], 1, &malformed);
            malformed |= (value + 128) >> 8;
            left[c] += value * key;
        }
    }
    return sum | (malformed ? MALFORMED : 0);
}

TARGET INLINE int64_t KERNEL(requantised_as)(const void *source, int is_float, const float *result,
                                             int64_t rows, int64_t columns, int shift, int32_t low, int32_t high,
                                             const float *bias, const float *target, int target_shift,
                                             const float *gate) {
    int64_t energy = 0;
    int32_t wrong = 0, half = 1 << (shift - 1);
    for (int64_t at = 0; at < rows * columns; at += columns) {
        uint32_t squares = 0;
        for (int64_t c = 0; c < columns; c++) {
            int32_t value = is_float ? (int32_t)((const float *)source)[at + c] : ((const int32_t *)source)[at + c];
            if (bias) value += (int32_t)bias[c];
            if (target) value -= (int32_t)((uint32_t)(int32_t)target[at + c] << target_shift);
            value = clamp((value + half) >> shift, low, high);
            if (gate) value &= -(((const int32_t *)gate)[at + c] > 0);
            wrong |= value ^ (int32_t)result[at + c];
            if (is_float) squares += value * value;
        }
        energy += squares;
    }
    return wrong ? -1 : energy;
}

TARGET int64_t KERNEL(requantised)(const void *source, int is_float, const float *result, int64_t rows,
                                   int64_t columns, int shift, int32_t low, int32_t high, const float *bias,
                                   const float *target, int target_shift, const float *gate) {
    // One loop for each usual choice of operands, so that none tests a pointer for every element.
#define AS(is_float, bias, target, gate) \
    KERNEL(requantised_as)(source, is_float, result, rows, columns, shift, low, high, bias, target, target_shift, gate)
    if (!is_float && !bias && !target && !gate) return AS(0, 0, 0, 0);
    if (is_float && bias && !target && !gate) return AS(1, bias, 0, 0);
    if (is_float && bias && !target && gate) return AS(1, bias, 0, gate);
    if (is_float && bias && target && !gate) return AS(1, bias, target, 0);
    if (is_float && !bias && !target && gate) return AS(1, 0, 0, gate);
    return AS(is_float, bias, target, gate);
#undef AS
}

// Works backwards from the new momentum to the step, and asks whether the gradient rounds to it.
TARGET int64_t KERNEL(descended)(const int32_t *gradient, const int32_t *momentum, const int32_t *next_momentum,
                                 const int32_t *next_weights, int64_t count, int32_t cap, int up, int down,
                                 int decay, int32_t limit) {
    int32_t wrong = 0, unit = 1 << down, kept = (1 << decay) - 1, reach = ((cap << up) >> down) + 2;
    for (int64_t i = 0; i < count; i++) {
        int32_t step = clamp(next_momentum[i] - ((momentum[i] * kept + (kept >> 1)) >> decay), -reach, reach);
        int32_t rest = clamp(gradient[i], -cap, cap) * (1 << up) + (unit >> 1) - step * unit;
        int32_t weight = next_weights[i];
        // A weight that stopped at its limit may have moved less than it was told to.
        wrong |= (rest < 0) & (weight != limit);
        wrong |= (rest >= unit) & (weight != -limit);
        wrong |= (weight > limit) | (weight < -limit);
    }
    return -wrong;
}

#undef KERNEL
#undef TARGET
