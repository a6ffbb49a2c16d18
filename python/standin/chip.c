// The trainer's elementwise kernels. They work in floating point where the checks work in integers.
#include <stdint.h>

#define INLINE static inline __attribute__((always_inline))
#define CLAMP(value, low, high) (value = value < (low) ? (low) : value, value = value > (high) ? (high) : value)

// A kernel works on the rows `start` to `stop` of matrices that have `rows` and `columns`.
#define TILE int64_t start, int64_t stop, int64_t rows, int64_t columns
#define EACH(i, step) for (int64_t i = start * columns, end = (stop < rows ? stop : rows) * columns; i < end; i += step)

// Adding this and taking it away again rounds to the nearest integer, and never gives -0.0.
#define ROUNDER 12582912.0f

INLINE int64_t requantise_as(TILE, const void *source, int is_float, float *result, int shift, float low, float high,
                             const float *bias, const float *target, int target_shift, const float *gate,
                             float *restrict sums) {
    float scale = 1.0f / (float)(1 << shift), target_scale = (float)(1 << target_shift);
    int64_t energy = 0;
    EACH(at, columns) {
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

#define KERNEL(name) name##_portable
#define TARGET
#include "chip_loops.h"

#ifdef __x86_64__
#define KERNEL(name) name##_avx2
#define TARGET __attribute__((target("avx2")))
#include "chip_loops.h"

#define KERNEL(name) name##_avx512
#define TARGET __attribute__((target("avx512f,avx512dq,avx512bw,avx512vl")))
#include "chip_loops.h"
#endif
