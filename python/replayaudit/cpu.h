// Which vector instructions this processor has, and the operating system has turned on.
// Ask once and keep the answer: in a virtual machine the question takes microseconds.
#pragma once

// The wheel is built by Zig, where this builtin compiles but always says no. The code would
// then be right, and silently several times slower.
#pragma GCC poison __builtin_cpu_supports

enum instruction_set { ISA_PORTABLE, ISA_AVX2, ISA_AVX512, ISA_AVX512_VNNI };

#ifdef __x86_64__
#include <cpuid.h>

static inline enum instruction_set cpu_instruction_set(void) {
    unsigned a, b, c, d, saved;  // `saved` has a bit for each kind of register that the system saves.
    if (!__get_cpuid(1, &a, &b, &c, &d) || !(c & bit_OSXSAVE) || !(c & bit_FMA)) return ISA_PORTABLE;
    if (!__get_cpuid_count(7, 0, &a, &b, &c, &d)) return ISA_PORTABLE;
    __asm__ volatile("xgetbv" : "=a"(saved), "=d"(d) : "c"(0));
    unsigned avx512 = bit_AVX512F | bit_AVX512DQ | bit_AVX512BW | bit_AVX512VL;
    if ((saved & 0xe6) == 0xe6 && (b & avx512) == avx512)
        return c & bit_AVX512VNNI ? ISA_AVX512_VNNI : ISA_AVX512;
    return (saved & 0x06) == 0x06 && (b & bit_AVX2) ? ISA_AVX2 : ISA_PORTABLE;
}
#else
static inline enum instruction_set cpu_instruction_set(void) { return ISA_PORTABLE; }
#endif
