// Included by chip.c once for each instruction set.

TARGET int64_t KERNEL(requantise)(TILE, const void *source, int is_float, float *result, int shift, int32_t low,
                                  int32_t high, const float *bias, const float *target, int target_shift,
                                  const float *gate, float *sums) {
#define AS(is_float, bias, target, gate, sums)                                                          \
    requantise_as(start, stop, rows, columns, source, is_float, result, shift, low, high, bias, target, \
                  target_shift, gate, sums)
    if (!is_float && !bias && !target && !gate && !sums) return AS(0, 0, 0, 0, 0);
    if (is_float && bias && !target && !gate && !sums) return AS(1, bias, 0, 0, 0);
    if (is_float && bias && !target && gate && !sums) return AS(1, bias, 0, gate, 0);
    if (is_float && bias && target && !gate && sums) return AS(1, bias, target, 0, sums);
    if (is_float && !bias && !target && gate && sums) return AS(1, 0, 0, gate, sums);
    return AS(is_float, bias, target, gate, sums);
#undef AS
}

TARGET void KERNEL(widen)(TILE, const int8_t *restrict source, float *restrict result) {
    EACH(i, 1) result[i] = source[i];
}

// If asked to `watch`, returns whether every conversion was exact, as a processor's status flag would.
TARGET int KERNEL(accumulate)(TILE, const float *restrict part, int32_t *restrict sum, int first, int watch) {
    int32_t inexact = 0;
    EACH(i, 1) {  // The compiler makes a loop for each choice of `first` and `watch`.
        int32_t whole = (int32_t)part[i];
        union { float value; int32_t bits; } given = {part[i]}, back = {(float)whole};
        if (watch) inexact |= (given.bits ^ back.bits) | (given.bits == INT32_MIN);  // See `integer` in kernels.c.
        sum[i] = first ? whole : sum[i] + whole;
    }
    return !inexact;
}

TARGET void KERNEL(descend)(TILE, const int32_t *gradient, const int32_t *weights, const int32_t *momentum,
                            int32_t *next_weights, int32_t *next_momentum, int32_t cap, int up, int down, int decay,
                            int32_t limit) {
#pragma GCC ivdep
    EACH(i, 1) {
        int32_t step = gradient[i], old = weights[i], speed = momentum[i];
        CLAMP(step, -cap, cap);
        step = ((int32_t)((uint32_t)step << up) + ((1 << down) >> 1)) >> down;
        int32_t next = old - step - speed + ((speed + ((1 << decay) >> 1)) >> decay);
        CLAMP(next, -limit, limit);
        next_weights[i] = next;
        next_momentum[i] = old - next;
    }
}

#undef KERNEL
#undef TARGET
