// The trainer's elementwise kernels. They work in floating point where the checks work in integers.
#include <stdint.h>

#define INLINE static inline __attribute__((always_inline))
#define CLAMP(value, low, high) ((value) = (value) < (low) ? (low) : (value), (value) = (value) > (high) ? (high) : (value))

// Adding this and taking it away again rounds to the nearest integer, and never gives -0.0.
#define ROUNDER 12582912.0f

INLINE int64_t requantise_as(const void *source, int is_float, float *result, int64_t rows, int64_t columns,
                             int shift, float low, float high, const float *bias, const float *target,
                             int target_shift, const float *gate, float *restrict sums) {
    float scale = 1.0f / (float)(1 << shift), target_scale = (float)(1 << target_shift);
    int64_t energy = 0;
    for (int64_t at = 0; at < rows * columns; at += columns) {
        uint32_t squares = 0;
#pragma GCC ivdep
        for (int64_t c = 0; c < columns; c++) {
            float value = is_float ? ((const float *)source)[at + c] : (float)((const int32_t *)source)[at + c];
            if (bias) value += bias[c];
            if (target) value -= target[at + c] * target_scale;
            value = (value + 0.5f) * scale;  // The half breaks ties upwards.
            CLAMP(value, low, high);
            value = (value + ROUNDER) - ROUNDER;
            if (gate) value = gate[at + c] > 0.0f ? value : 0.0f;
            result[at + c] = value;
            if (sums) sums[c] += value;
            if (is_float) squares += (uint32_t)(int32_t)(value * value);
        }
        energy += squares;
    }
    return energy;
}

// Returns whether every conversion was exact, as a processor's status flag would.
INLINE int accumulate_as(const float *restrict part, int32_t *restrict sum, int64_t count, int first) {
    int32_t inexact = 0;
    for (int64_t i = 0; i < count; i++) {
        int32_t whole = (int32_t)part[i];
        union { float value; int32_t bits; } given = {part[i]}, back = {(float)whole};
        inexact |= (given.bits ^ back.bits) | (given.bits == INT32_MIN);  // See `integer` in kernels.c.
        sum[i] = first ? whole : sum[i] + whole;
    }
    return !inexact;
}

#define AS(is_float, bias, target, gate, sums) \
    requantise_as(source, is_float, result, rows, columns, shift, low, high, bias, target, target_shift, gate, sums)

#define KERNELS(isa, TARGET)                                                                                    \
    TARGET int64_t requantise_##isa(const void *source, int is_float, float *result, int64_t rows,              \
                                    int64_t columns, int shift, int32_t low, int32_t high, const float *bias,   \
                                    const float *target, int target_shift, const float *gate, float *sums) {    \
        if (!is_float && !bias && !target && !gate && !sums) return AS(0, 0, 0, 0, 0);                          \
        if (is_float && bias && !target && !gate && !sums) return AS(1, bias, 0, 0, 0);                         \
        if (is_float && bias && !target && gate && !sums) return AS(1, bias, 0, gate, 0);                       \
        if (is_float && bias && target && !gate && sums) return AS(1, bias, target, 0, sums);                   \
        if (is_float && !bias && !target && gate && sums) return AS(1, 0, 0, gate, sums);                       \
        return AS(is_float, bias, target, gate, sums);                                                          \
    }                                                                                                           \
    TARGET void widen_##isa(const int8_t *restrict source, float *restrict result, int64_t count) {             \
        for (int64_t i = 0; i < count; i++) result[i] = source[i];                                              \
    }                                                                                                           \
    TARGET int accumulate_##isa(const float *part, int32_t *sum, int64_t count, int first) {                    \
        return first ? accumulate_as(part, sum, count, 1) : accumulate_as(part, sum, count, 0);                 \
    }                                                                                                           \
    TARGET void descend_##isa(const int32_t *gradient, const int32_t *weights, const int32_t *momentum,         \
                              int32_t *next_weights, int32_t *next_momentum, int64_t count, int32_t cap,        \
                              int up, int down, int decay, int32_t limit) {                                     \
        _Pragma("GCC ivdep") for (int64_t i = 0; i < count; i++) {                                              \
            int32_t step = gradient[i], old = weights[i], speed = momentum[i];                                  \
            CLAMP(step, -cap, cap);                                                                             \
            step = ((int32_t)((uint32_t)step << up) + ((1 << down) >> 1)) >> down;                              \
            int32_t next = old - step - speed + ((speed + ((1 << decay) >> 1)) >> decay);                       \
            CLAMP(next, -limit, limit);                                                                         \
            next_weights[i] = next;                                                                             \
            next_momentum[i] = old - next;                                                                      \
        }                                                                                                       \
    }

KERNELS(portable, )
#ifdef __x86_64__
KERNELS(avx2, __attribute__((target("avx2"))))
KERNELS(avx512, __attribute__((target("avx512f,avx512dq,avx512bw,avx512vl"))))
#endif
