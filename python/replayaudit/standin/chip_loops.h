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

// If given `kept_weights` and `next_momentum`, it copies the old weights to the first, and leaves `momentum` as it is.
TARGET void KERNEL(descend)(TILE, const int32_t *restrict gradient, int32_t *restrict weights,
                            int32_t *restrict momentum, int32_t cap, int up, int down, int decay, int32_t limit,
                            int32_t *kept_weights, int32_t *next_momentum) {
    int64_t at = start * columns, end = (stop < rows ? stop : rows) * columns;
    if (!kept_weights) {
        descend_by(end - at, gradient + at, weights + at, momentum + at, 0, cap, up, down, decay, limit);
        return;
    }
#ifdef STREAM
    // Old weights are hardly ever read again. Stored past the cache, their lines need not be fetched first.
    int aligned = ((uintptr_t)kept_weights | columns * sizeof(int32_t)) % 64 == 0;
    if (aligned && rows * columns >= CACHED_ELEMENTS) {
        for (; at + BURST <= end; at += BURST) {
            KERNEL(stream)(kept_weights + at, weights + at, BURST);
            descend_by(BURST, gradient + at, weights + at, momentum + at, next_momentum + at, cap, up, down, decay, limit);
        }
        _mm_sfence();
    }
#endif
    memcpy(kept_weights + at, weights + at, (end - at) * sizeof(int32_t));
    descend_by(end - at, gradient + at, weights + at, momentum + at, next_momentum + at, cap, up, down, decay, limit);
}

#undef STREAM
#undef LANES
#undef BURST
#undef STAGING
#undef KERNEL
#undef TARGET
