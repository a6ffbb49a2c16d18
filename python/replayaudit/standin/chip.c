// The trainer's elementwise kernels. They work in floating point where the checks work in integers.
#include <stdint.h>

#define INLINE static inline __attribute__((always_inline))
#define CLAMP(value, low, high) (value = value < (low) ? (low) : value, value = value > (high) ? (high) : value)

// A kernel works on the rows `start` to `stop` of matrices that have `rows` and `columns`.
#define TILE int64_t start, int64_t stop, int64_t rows, int64_t columns
#define EACH(i, step) for (int64_t i = start * columns, end = (stop < rows ? stop : rows) * columns; i < end; i += step)

#define LINE 16                      // 32-bit values in a cache line
#define STREAMED_ELEMENTS (1 << 21)  // Results this large leave the cache before they are read.
#define MAX_STAGED (16 * LINE)

// Adding this and taking it away again rounds to the nearest integer, and never gives -0.0.
#define ROUNDER 12582912.0f

// Copies `count` values, a whole number of lines, past the cache.
typedef void Stream(int32_t *to, const int32_t *from, int64_t count);

// With `stream`, the result goes past the cache in runs of `staging`, so that its lines need not be fetched first.
INLINE int64_t requantise_as(TILE, const void *source, int is_float, float *result, int shift, float low, float high,
                             const float *bias, const float *target, int target_shift, const float *gate,
                             float *restrict sums, Stream *stream, int64_t staging) {
    float scale = 1.0f / (float)(1 << shift), target_scale = (float)(1 << target_shift), staged[MAX_STAGED];
    int64_t energy = 0, run = stream ? staging : columns;
    EACH(at, columns) {
        uint32_t squares = 0;
        for (int64_t first = 0; first < columns; first += run) {
#pragma GCC ivdep
            for (int64_t c = first; c < first + run; c++) {
                float value = is_float ? ((const float *)source)[at + c] : (float)((const int32_t *)source)[at + c];
                if (bias) value += bias[c];
                if (target) value -= target[at + c] * target_scale;
                value = (value + 0.5f) * scale;  // The half breaks ties upwards.
                CLAMP(value, low, high);
                value = (value + ROUNDER) - ROUNDER;
                if (gate) value = gate[at + c] > 0.0f ? value : 0.0f;
                if (stream) staged[c - first] = value;
                else result[at + c] = value;
                if (sums) sums[c] += value;
                if (is_float) squares += (uint32_t)(int32_t)(value * value);
            }
            if (stream) stream((int32_t *)result + at + first, (const int32_t *)staged, staging);
        }
        energy += squares;
    }
    return energy;
}

#define KERNEL(name) name##_portable
#define TARGET
#include "chip_loops.h"

#ifdef __x86_64__
#include <immintrin.h>

#define KERNEL(name) name##_avx2
#define TARGET __attribute__((target("avx2")))
#define LANES 8
#define STREAM(to, from) _mm256_stream_si256(to, _mm256_loadu_si256(from))
#define STAGING MAX_STAGED
#include "chip_loops.h"

#define KERNEL(name) name##_avx512
#define TARGET __attribute__((target("avx512f,avx512dq,avx512bw,avx512vl")))
#define LANES 16
#define STREAM(to, from) _mm512_stream_si512(to, _mm512_loadu_si512(from))
#define STAGING (4 * LINE)
#include "chip_loops.h"
#endif
