// A trial: a bfloat16 product x @ w.T that takes its checksums as it goes. See in_the_kernel.py.
// It needs AVX-512 with bfloat16, and sides that are multiples of 64.
#include <immintrin.h>
#include <stdint.h>
#include <string.h>

#define TILE 64
#define ROWS 4
#define FOR(i, n) for (int64_t i = 0; i < (n); i++)
#define EACH(i, n) _Pragma("GCC unroll 8") FOR(i, n)

// So many terms are added up by themselves. It must be what oneDNN has chosen for these sides.
int64_t chunk;

// The even and the odd halves of sixteen pairs of bfloat16 values.
static inline __m512 even(__m512i pairs) { return (__m512)_mm512_slli_epi32(pairs, 16); }
static inline __m512 odd(__m512i pairs) { return (__m512)(pairs & _mm512_set1_epi32(0xffff0000)); }

// Lays out 64 rows of `w` as the instruction wants them, and adds them to `folded` while it has them.
static void pack(const uint32_t *w, int64_t pairs, const float *weights, uint32_t *packed, __m512 *folded) {
    for (int64_t top = 0; top < pairs; top += 16) {
        FOR(j, TILE) FOR(k, 16) packed[(top + k) * TILE + j] = w[j * pairs + top + k];
        if (folded) FOR(k, 16) EACH(v, 4) {
            __m512i both = _mm512_load_si512(packed + (top + k) * TILE + 16 * v);
            __m512 weight = _mm512_loadu_ps(weights + 16 * v);
            folded[2 * (top + k)] += even(both) * weight, folded[2 * (top + k) + 1] += odd(both) * weight;
        }
    }
}

// Three bfloat16 terms for each of the sixteen checksums make one more tile.
static void pack_checksums(const __m512 *folded, int64_t pairs, uint32_t *packed) {
    FOR(k, pairs) {
        __m512 first = folded[2 * k], second = folded[2 * k + 1];
        EACH(v, 3) {
            __m512i both = _mm512_srli_epi32((__m512i)first, 16) | (__m512i)odd((__m512i)second);
            _mm512_store_si512(packed + k * TILE + 16 * v, both);
            first -= even(both), second -= odd(both);
        }
    }
}

static inline __attribute__((always_inline)) void multiply(const uint32_t *x, int64_t pairs, const uint32_t *packed,
                                                           int vectors, __m512 totals[ROWS][4]) {
    EACH(r, ROWS) EACH(v, vectors) totals[r][v] = _mm512_setzero_ps();
    for (int64_t top = 0; top < pairs; top += chunk / 2) {
        __m512 sums[ROWS][4] = {0};
        for (int64_t k = top, end = top + chunk / 2 < pairs ? top + chunk / 2 : pairs; k < end; k++)
            EACH(r, ROWS) EACH(v, vectors)
                sums[r][v] = _mm512_dpbf16_ps(sums[r][v], (__m512bh)_mm512_set1_epi32(x[r * pairs + k]),
                                              (__m512bh)_mm512_load_si512(packed + k * TILE + 16 * v));
        EACH(r, ROWS) EACH(v, vectors) totals[r][v] += sums[r][v];
    }
}

// With `gaps`, it leaves there for each row what its sixteen checksums are off by, and their squares.
void product(const uint32_t *x, const uint32_t *w, uint16_t *out, int64_t m, int64_t n, int64_t inner,
             const float *weights, uint32_t *packed, __m512 *folded, __m512 *gaps) {
    int64_t pairs = inner / 2;
    __m512 sums[ROWS][4];
    if (gaps) memset(folded, 0, 64 * inner), memset(gaps, 0, 128 * m);
    for (int64_t j = 0; j < n; j += TILE) {
        pack(w + j * pairs, pairs, weights + j, packed, gaps ? folded : 0);
        for (int64_t i = 0; i < m; i += ROWS) {
            multiply(x + i * pairs, pairs, packed, 4, sums);
            EACH(r, ROWS) EACH(v, 4)
                _mm256_storeu_si256((__m256i *)(out + (i + r) * n + j + 16 * v), (__m256i)_mm512_cvtneps_pbh(sums[r][v]));
            if (gaps) EACH(r, ROWS) {
                __m512 total = gaps[2 * (i + r)], squares = gaps[2 * (i + r) + 1];
                EACH(v, 4) {
                    __m512 term = sums[r][v] * _mm512_loadu_ps(weights + j + 16 * v);
                    total += term, squares += term * term;
                }
                gaps[2 * (i + r)] = total, gaps[2 * (i + r) + 1] = squares;
            }
        }
    }
    if (!gaps) return;
    pack_checksums(folded, pairs, packed);
    for (int64_t i = 0; i < m; i += ROWS) {
        multiply(x + i * pairs, pairs, packed, 3, sums);
        EACH(r, ROWS) gaps[2 * (i + r)] -= sums[r][0] + sums[r][1] + sums[r][2];
    }
}
