// The self-check's inner loops, compiled once for each instruction set. See docs/integration.md.
#include <stdint.h>
#include <string.h>

#include "../cpu.h"

#define PRIME ((1ULL << 61) - 1)
#define MALFORMED (1ULL << 63)
#define WIDE_BITS 22    // A key is two limbs for multiplying 32-bit values,
#define NARROW_BITS 15  // and three for multiplying 8-bit ones.
#define SHIFTED(value, left) ((int32_t)((uint32_t)(value) << (left)))
#define PREFETCH_ELEMENTS 256
#define UNROLL _Pragma("GCC unroll 8")
#define INLINE static inline __attribute__((always_inline))

// A kernel works on the rows `start` to `stop` of matrices that have `rows` and `columns`.
#define TILE int64_t start, int64_t stop, int64_t rows, int64_t columns
#define CLIP_TILE stop = stop < rows ? stop : rows

// A column key, as `Key` in kernels.py lays it out.
typedef struct {
    const int64_t *values;
    const int32_t *wide[2];
    const int16_t *narrow[3];  // Each run of four comes twice, to meet two rows at once.
} Key;

// The elementwise step, as `Requantise` in kernels.py describes it.
typedef struct {
    const int32_t *source, *result;
    const float *bias, *target;
    const int32_t *gate;
    int32_t is_float, shift, low, high, target_shift;
} Requantise;

// One matrix's share of a pass, as `Reading` in kernels.py describes it. The matrix is `op.result`.
typedef struct {
    Requantise op;  // Without a source, there is no relation to check.
    int64_t rows, columns, is_float;
    const int64_t *row_key;
    const Key *key, *source_key;
    int64_t *right, *left;
    int64_t at, source_at;  // where the results go
} Reading;

// The results of a reading, from `at` on.
enum { SKETCH, WRONG, ENERGY };

// A pass reads all its matrices in blocks of about this size, so that one that two relations share is fetched once.
#define BLOCK_ELEMENTS (1 << 14)

typedef struct {
    const int64_t *a, *b;
    int64_t count, at;
} Dot;

INLINE uint64_t reduce(__int128 value) {
    // 2^61 is 1 modulo the prime, so the value is congruent to the sum of its 61-bit digits.
    int64_t sum = (int64_t)(value & PRIME) + (int64_t)((value >> 61) & PRIME) + (int64_t)(value >> 122);
    sum %= (int64_t)PRIME;
    return sum < 0 ? sum + PRIME : (uint64_t)sum;
}

// The integer in a word. A float that is anything but the one encoding of an integer sets *malformed.
INLINE int32_t integer(int32_t word, int is_float, int32_t *malformed) {
    if (!is_float) return word;
    float value, back;
    int32_t again;
    memcpy(&value, &word, 4);
    int32_t whole = (word & INT32_MAX) < 0x4f000000 ? (int32_t)value : INT32_MIN;  // As x86 converts.
    back = (float)whole;
    memcpy(&again, &back, 4);
    // A compiler may turn the two conversions into one rounding, which keeps the sign of -0.0.
    *malformed |= (again ^ word) | (word == INT32_MIN);
    return whole;
}

INLINE int32_t clamp(int32_t value, int32_t low, int32_t high) {
    value = value < low ? low : value;
    return value > high ? high : value;
}

uint64_t dot(const int64_t *a, const int64_t *b, int64_t count) {
    __int128 sum = 0;
    for (int64_t i = 0; i < count; i++) {
        __int128 product = (__int128)a[i] * b[i];
        sum += (product & PRIME) + (product >> 61);
    }
    return reduce(sum);
}

void dots(const Dot *each, int64_t count, uint64_t *results) {
    for (; count--; each++) results[each->at] = dot(each->a, each->b, each->count);
}

// A row times the column key, from column `from` on, one element at a time.
INLINE __int128 rest_of_row(const int32_t *row, int64_t from, int64_t columns, int is_float, const int64_t *key,
                            int32_t *malformed) {
    __int128 sum = 0;
    for (int64_t c = from; c < columns; c++) sum += (__int128)integer(row[c], is_float, malformed) * key[c];
    return sum;
}

#define KERNEL(name) name##_portable
#define TARGET
#include "kernel_loops.h"

#ifdef __x86_64__
#include <immintrin.h>

#define KERNEL(name) name##_avx2
#define TARGET __attribute__((target("avx2")))
#define LANES 8
#define PAIRS 1
#define VECTOR __m256i
#define V(op) _mm256_##op
#define HALF(vector, upper) (upper ? V(extracti128_si256)(vector, 1) : V(castsi256_si128)(vector))
#define MULTIPLY_PAIRS(sum, a, b) V(add_epi32)(sum, V(madd_epi16)(a, b))
#define WHERE_GREATER(a, b, value) (V(cmpgt_epi32)(a, b) & (value))
#include "kernel_loops.h"

#define KERNEL(name) name##_avx512
#define TARGET __attribute__((target("avx512f,avx512dq,avx512bw,avx512vl,avx512vnni")))
#define LANES 16
#define PAIRS 2
#define VECTOR __m512i
#define V(op) _mm512_##op
#define HALF(vector, upper) (upper ? V(extracti64x4_epi64)(vector, 1) : V(castsi512_si256)(vector))
#define MULTIPLY_PAIRS(sum, a, b) V(dpwssd_epi32)(sum, a, b)
#define WHERE_GREATER(a, b, value) V(maskz_mov_epi32)(V(cmpgt_epi32_mask)(a, b), value)
#include "kernel_loops.h"
#endif

// An index into the names in kernels.py. The AVX-512 kernels need VNNI too.
int best_instruction_set(void) {
    enum instruction_set best = cpu_instruction_set();
    return best == ISA_AVX512_VNNI ? 2 : best >= ISA_AVX2;
}
