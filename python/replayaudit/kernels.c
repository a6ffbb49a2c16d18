// The self-check's inner loops, compiled once for each instruction set. See docs/self-check.md.
#include <stdint.h>
#include <string.h>

#define PRIME ((1ULL << 61) - 1)
#define MALFORMED (1ULL << 63)
#define LIMB_BITS 22
#define INLINE static inline __attribute__((always_inline))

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
    uint64_t sum = 0;
    for (int64_t i = 0; i < count; i++) sum = reduce((__int128)a[i] * b[i] + sum);
    return sum;
}

#define KERNEL(name) name##_portable
#define TARGET
#include "kernel_loops.h"

#ifdef __x86_64__
#define KERNEL(name) name##_avx2
#define TARGET __attribute__((target("avx2")))
#include "kernel_loops.h"

#define KERNEL(name) name##_avx512
#define TARGET __attribute__((target("avx512f,avx512dq,avx512bw,avx512vl")))
#include "kernel_loops.h"
#endif

// An index into the names in kernels.py.
int best_instruction_set(void) {
#ifdef __x86_64__
    if (__builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl"))
        return 2;
    if (__builtin_cpu_supports("avx2")) return 1;
#endif
    return 0;
}
