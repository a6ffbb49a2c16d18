// `multiply` of wide.py for a CPU. It widens A block by block, and so reads it from memory only once.
#include <stdint.h>
#include <string.h>
#ifdef __x86_64__
#include <immintrin.h>
#endif

#define ROWS 8    // of A, and
#define PANEL 32  // columns of B, whose sums stay in registers
#define SIDE 256  // of a widened block, which stays in the cache
#define SLAB (ROWS * SIDE + 16)
#define INLINE static inline __attribute__((always_inline))
#define UNROLL _Pragma("GCC unroll 16")

// A matrix of bfloat16 (`narrow`) or float32 as it lies in memory: `lines` of `length`, `stride` apart.
typedef struct {
    const char *values;
    int64_t lines, length, stride, narrow;
} Block;

// Adds ROWS rows of a slab, times a panel, to `sums`.
typedef void Kernel(const float *slab, int downwards, const float *panel, int64_t depth, float *sums, int64_t width);

INLINE int64_t least(int64_t a, int64_t b) { return a < b ? a : b; }

// The block of `a` that begins at this row and column of the product's left operand.
INLINE Block block_at(Block a, int downwards, int64_t row, int64_t k) {
    int64_t line = downwards ? k : row, place = downwards ? row : k;
    a.values += (line * a.stride + place) * (a.narrow ? 2 : 4);
    a.lines = least(SIDE, a.lines - line), a.length = least(SIDE, a.length - place);
    return a;
}

INLINE void prefetch(Block a, int64_t line) {
    int64_t size = a.narrow ? 2 : 4;
    for (int64_t at = 0; line < a.lines && at < a.length * size; at += 64)
        __builtin_prefetch(a.values + line * a.stride * size + at, 0, 2);
}

// One line as SIDE floats, with zeros beyond the matrix.
INLINE void widen(Block a, int64_t line, float *restrict wide) {
    int64_t length = line < a.lines ? a.length : 0;
    if (a.narrow) {
        const uint16_t *from = (const uint16_t *)a.values + line * a.stride;
        for (int64_t i = 0; i < length; i++) ((uint32_t *)wide)[i] = (uint32_t)from[i] << 16;
    } else {
        memcpy(wide, (const float *)a.values + line * a.stride, 4 * length);
    }
    if (length < SIDE) memset(wide + length, 0, 4 * (SIDE - length));
}

// Lays a block out in slabs of ROWS rows, each in the order of A's memory, and adds up its rows' squares.
INLINE void pack(Block a, int downwards, float *restrict slabs, float *restrict squares) {
    for (int64_t line = 0; downwards && line < a.lines; line++) {
        float wide[SIDE];
        widen(a, line, wide);
        for (int64_t row = 0; row < a.length; row++) squares[row] += wide[row] * wide[row];
        for (int slab = 0; slab < SIDE / ROWS; slab++) memcpy(slabs + slab * SLAB + line * ROWS, wide + slab * ROWS, 4 * ROWS);
    }
    for (int64_t row = 0; !downwards && row < (a.lines + ROWS - 1) / ROWS * ROWS; row++) {
        float *wide = slabs + row / ROWS * SLAB + row % ROWS * SIDE, lanes[16] = {0};
        widen(a, row, wide);
        for (int k = 0; k < SIDE; k += 16)
            _Pragma("GCC unroll 1") for (int lane = 0; lane < 16; lane++) lanes[lane] += wide[k + lane] * wide[k + lane];
        for (int lane = 0; lane < 16; lane++) squares[row] += lanes[lane];
    }
}

// `panels` is B as [width / PANEL][inner][PANEL]. `sums` and `squares` have a multiple of ROWS rows.
INLINE void multiply(Kernel *kernel, Block a, int downwards, const float *panels, int64_t width, float *slabs,
                     float *sums, float *squares) {
    int64_t rows = downwards ? a.length : a.lines, inner = downwards ? a.lines : a.length;
    for (int64_t k = 0; k < inner; k += SIDE)
        for (int64_t top = 0; top < rows; top += SIDE) {
            pack(block_at(a, downwards, top, k), downwards, slabs, squares + top);
            Block next = top + SIDE < rows ? block_at(a, downwards, top + SIDE, k) : block_at(a, downwards, 0, k + SIDE);
            int64_t height = least(SIDE, rows - top), fetched = 0;
            int64_t each = 1 + (SIDE - 1) / ((height + ROWS - 1) / ROWS * (width / PANEL));
            for (int64_t row = 0; row < height; row += ROWS)
                for (int64_t column = 0; column < width; column += PANEL) {
                    for (int64_t i = 0; i < each; i++) prefetch(next, fetched++);
                    kernel(slabs + row / ROWS * SLAB, downwards, panels + column * inner + k * PANEL,
                           least(SIDE, inner - k), sums + (top + row) * width + column, width);
                }
        }
}

#define DEFINE(name, target, lanes, vectors, multiply_add)                                                       \
    target static void kernel_##name(const float *slab, int downwards, const float *panel, int64_t depth,        \
                                     float *sums, int64_t width) {                                               \
        typedef float Vector __attribute__((vector_size(4 * lanes), aligned(4)));                                \
        int64_t down = downwards ? 1 : SIDE, along = downwards ? ROWS : 1;                                       \
        for (int column = 0; column < PANEL; column += lanes * vectors) {                                        \
            Vector sum[ROWS][vectors];                                                                           \
            UNROLL for (int r = 0; r < ROWS; r++) UNROLL for (int v = 0; v < vectors; v++) {                     \
                __builtin_prefetch(sums + r * width + column + v * lanes);                                       \
                sum[r][v] = (Vector){0};                                                                         \
            }                                                                                                    \
            for (int64_t k = 0; k < depth; k++)                                                                  \
                UNROLL for (int r = 0; r < ROWS; r++) UNROLL for (int v = 0; v < vectors; v++) {                 \
                    Vector a = slab[r * down + k * along] - (Vector){0};                                         \
                    sum[r][v] = multiply_add(a, ((const Vector *)(panel + k * PANEL + column))[v], sum[r][v]);   \
                }                                                                                                \
            UNROLL for (int r = 0; r < ROWS; r++) UNROLL for (int v = 0; v < vectors; v++)                       \
                ((Vector *)(sums + r * width + column))[v] += sum[r][v];                                         \
        }                                                                                                        \
    }                                                                                                            \
    target void multiply_##name(const char *values, int64_t lines, int64_t length, int64_t stride, int64_t narrow, \
                                int64_t downwards, const float *panels, int64_t width, float *sums, float *squares) { \
        float slabs[SIDE / ROWS * SLAB] __attribute__((aligned(64)));                                            \
        Block a = {values, lines, length, stride, narrow};                                                       \
        multiply(kernel_##name, a, downwards, panels, width, slabs, sums, squares);                              \
    }

#define TWO_STEPS(a, b, c) ((a) * (b) + (c))
DEFINE(portable, , 4, 1, TWO_STEPS)
#ifdef __x86_64__
DEFINE(avx2, __attribute__((target("avx2,fma"))), 8, 1, _mm256_fmadd_ps)
DEFINE(avx512, __attribute__((target("avx512f,avx512dq,avx512bw,avx512vl"))), 16, 2, _mm512_fmadd_ps)
#endif
