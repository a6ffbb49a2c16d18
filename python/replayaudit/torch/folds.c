// `fold` of folds.py for a CPU, at the speed of memory. Compiled tensor code takes 2 to 4 times as long.
#include <stdint.h>
#include <string.h>

#define TILE 64
#define LANES 16
#define ROWS_AT_ONCE 8  // More streams than this defeat the prefetcher.
#define INLINE static inline __attribute__((always_inline))
#define UNROLL _Pragma("GCC unroll 8")

enum { SQUARE, MAGNITUDE, BINADE };

// A contiguous matrix of bfloat16 (`narrow`) or float32, whose sides are multiples of TILE.
#define FOLD                                                                                   \
    const char *values, int64_t rows, int64_t columns, const float *signs, float *restrict sums, \
        float *restrict sizes

INLINE float value_at(const char *values, int64_t place, int narrow) {
    uint32_t word = narrow ? (uint32_t)((const uint16_t *)values)[place] << 16 : ((const uint32_t *)values)[place];
    float value;
    memcpy(&value, &word, 4);
    return value;
}

INLINE float size_of(float value, int size) {
    if (size == SQUARE) return value * value;
    uint32_t word;
    memcpy(&word, &value, 4);
    word &= size == BINADE ? 0x7f800000 : 0x7fffffff;
    memcpy(&value, &word, 4);
    return value;
}

// A tile is TILE rows of one column.
INLINE void down(FOLD, int narrow, int size) {
    for (int64_t row = 0; row < rows; row += ROWS_AT_ONCE) {
        float *restrict sum = sums + row / TILE * columns, *restrict total = sizes + row / TILE * columns;
        if (row % TILE == 0) memset(sum, 0, 4 * columns), memset(total, 0, 4 * columns);
        for (int64_t c = 0; c < columns; c++) {
            UNROLL for (int r = 0; r < ROWS_AT_ONCE; r++) {
                float value = value_at(values, (row + r) * columns + c, narrow);
                sum[c] += value * signs[row % TILE + r], total[c] += size_of(value, size);
            }
        }
    }
}

INLINE float add_lanes(const float *lanes) {
    float __attribute__((vector_size(16))) quarters[LANES / 4], all;
    memcpy(quarters, lanes, sizeof quarters);
    all = (quarters[0] + quarters[1]) + (quarters[2] + quarters[3]);
    return (all[0] + all[1]) + (all[2] + all[3]);
}

// A tile is TILE neighbours in a row.
INLINE void across(FOLD, int narrow, int size) {
    for (int64_t tile = 0; tile < rows * columns / TILE; tile++) {
        float sum[2 * LANES], total[2 * LANES];
        for (int line = 0; line < (narrow ? 2 : 4); line++)
            __builtin_prefetch(values + (tile + 32) * TILE * (narrow ? 2 : 4) + 64 * line);
        _Pragma("GCC unroll 1") for (int lane = 0; lane < 2 * LANES; lane++) {
            float one = value_at(values, tile * TILE + lane, narrow);
            float other = value_at(values, tile * TILE + lane + 2 * LANES, narrow);
            sum[lane] = one * signs[lane] + other * signs[lane + 2 * LANES];
            total[lane] = size_of(one, size) + size_of(other, size);
        }
        _Pragma("GCC unroll 1") for (int lane = 0; lane < LANES; lane++)
            sum[lane] += sum[lane + LANES], total[lane] += total[lane + LANES];
        sums[tile] = add_lanes(sum), sizes[tile] = add_lanes(total);
    }
}

// Each choice gets a loop of its own.
#define CASE(n, s) \
    if (narrow == n && size == s) (downwards ? down(ARGUMENTS, n, s) : across(ARGUMENTS, n, s));
#define ARGUMENTS values, rows, columns, signs, sums, sizes
#define DEFINE(name)                                                 \
    void fold_##name(FOLD, int narrow, int size, int downwards) {    \
        CASE(0, SQUARE) CASE(0, MAGNITUDE) CASE(0, BINADE)           \
        CASE(1, SQUARE) CASE(1, MAGNITUDE) CASE(1, BINADE)           \
    }

DEFINE(portable)
#ifdef __x86_64__
__attribute__((target("avx2"))) DEFINE(avx2)
__attribute__((target("avx512f,avx512dq,avx512bw,avx512vl"))) DEFINE(avx512)
#endif
