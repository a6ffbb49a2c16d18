// Included by chip.c once for each instruction set.

#ifdef STREAM
TARGET static inline void KERNEL(stream)(int32_t *to, const int32_t *from, int64_t count) {
    for (int i = 0; i < count; i += LANES) {
        STREAM((void *)(to + i), (const void *)(from + i));
        __asm__ volatile("" ::: "memory");  // The compiler must keep a burst together, and in order.
    }
}
#endif

TARGET int64_t KERNEL(requantise)(TILE, const void *source, int is_float, float *result, int shift, int32_t low,
                                  int32_t high, const float *bias, const float *target, int target_shift,
                                  const float *gate, float *sums) {
#define WITH(is_float, bias, target, gate, sums, ...)                                                   \
    requantise_as(start, stop, rows, columns, source, is_float, result, shift, low, high, bias, target, \
                  target_shift, gate, sums, __VA_ARGS__)
#ifdef STREAM
    // A large result that does not overwrite its source.
    int streamed = is_float && source != result && rows * columns >= STREAMED_ELEMENTS && columns % STAGING == 0 &&
                   (uintptr_t)result % 64 == 0;
    int64_t energy;
#define AS(...) \
    (streamed ? (energy = WITH(__VA_ARGS__, KERNEL(stream), STAGING), _mm_sfence(), energy) : WITH(__VA_ARGS__, 0, 0))
#else
#define AS(...) WITH(__VA_ARGS__, 0, 0)
#endif
    if (!is_float && !bias && !target && !gate && !sums) return AS(0, 0, 0, 0, 0);
    if (is_float && bias && !target && !gate && !sums) return AS(1, bias, 0, 0, 0);
    if (is_float && bias && !target && gate && !sums) return AS(1, bias, 0, gate, 0);
    if (is_float && bias && target && !gate && sums) return AS(1, bias, target, 0, sums);
    if (is_float && !bias && !target && gate && sums) return AS(1, 0, 0, gate, sums);
    return AS(is_float, bias, target, gate, sums);
#undef AS
#undef WITH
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

// If given `old_tile` and `next_momentum`, it copies the old weights to the first, and leaves `momentum` as it is.
TARGET void KERNEL(descend)(TILE, const int32_t *restrict gradient, int32_t *restrict weights,
                            int32_t *restrict momentum, int32_t cap, int up, int down, int decay, int32_t limit,
                            int32_t *restrict old_tile, int32_t *restrict next_momentum) {
    EACH(i, 1) {  // The compiler makes a loop for each choice of `old_tile`.
        int32_t step = gradient[i], old = weights[i], speed = momentum[i];
        CLAMP(step, -cap, cap);
        step = ((int32_t)((uint32_t)step << up) + ((1 << down) >> 1)) >> down;
        int32_t next = old - step - speed + ((speed + ((1 << decay) >> 1)) >> decay);
        CLAMP(next, -limit, limit);
        weights[i] = next;
        if (old_tile) old_tile[i - start * columns] = old, next_momentum[i] = old - next;
        else momentum[i] = old - next;
    }
}

// Whether a tile's next weights and next momentum add up to its old weights.
TARGET int KERNEL(adds_up)(TILE, const int32_t *weights, const int32_t *old_tile, const int32_t *next_momentum) {
    int32_t differ = 0;
    EACH(i, 1) differ |= (weights[i] + next_momentum[i]) ^ old_tile[i - start * columns];
    return !differ;
}

#undef STREAM
#undef LANES
#undef STAGING
#undef KERNEL
#undef TARGET
