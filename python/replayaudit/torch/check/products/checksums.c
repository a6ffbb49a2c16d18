// The checksums of products on a CPU. native.py calls these, and docs/products.md derives the limits.
#ifdef __clang__
#pragma clang fp contract(fast)
#else
#pragma GCC optimize("fp-contract=fast", "no-trapping-math", "no-strict-aliasing", "wrapv")
#endif
#include <float.h>
#include <math.h>
#include <stdint.h>
#include <string.h>
#ifdef __x86_64__
#include <immintrin.h>
#endif

#define ROWS 8      // of A, and
#define PANEL 32    // checksums, whose sums stay in registers
#define BAND 128    // rows of A, by
#define DEPTH 256   // columns, are widened at a time and stay in the cache
#define SPAN 512    // values of a row of the result are handled at a time
#define UNIT 0x1p-24
#define INLINE static inline __attribute__((always_inline))
#define UNROLL _Pragma("GCC unroll 16")
#define FOR(i, n) for (int64_t i = 0; i < (n); i++)
#define LANES(n) _Pragma("GCC unroll 1") FOR(lane, n)  // a loop that becomes one or two vectors
#define ADD(place, value) __atomic_fetch_add(&(place), value, __ATOMIC_RELAXED)

enum { FLOAT32, BFLOAT16, FLOAT16, FLOAT8, INT8, UINT8, INT32 };

// Strides are in bytes. `table` has the value of every bit pattern of a float16 or a float8.
typedef struct { char *values; const float *table; int64_t kind, batch, down, across; } Matrix;

// The claim that c = alpha * row_scales * (a @ b) * column_scales + beta * bias.
// If `result` is not `c`, it is written: it gets c, rounded.
typedef struct {
    int64_t wrong, undecided;
    uint64_t evidence, stored;  // hashes of c and of the result
    double tolerance;
    int64_t next, suspects, band;  // the next piece of work; checksums examined; rows in a piece
    Matrix result, c, a, b, bias, row_scales, column_scales;
    int64_t batches, m, n, k, width, first_row;
    float *scratch;
    double alpha, beta, rounding, limit;  // the unit roundoff of c, if narrow; stage one's limit
} Job;

typedef void Kernel(const float *a, int64_t down, int64_t along, const float *b, int64_t depth, float *sums, int64_t width);

INLINE int64_t least(int64_t a, int64_t b) { return a < b ? a : b; }
INLINE int64_t pieces(int64_t whole, int64_t piece) { return (whole + piece - 1) / piece; }
INLINE uint32_t bits_of(float x) { return (union { float f; uint32_t u; }){.f = x}.u; }
INLINE float float_of(uint32_t x) { return (union { float f; uint32_t u; }){.u = x}.f; }
INLINE int64_t size_of(Matrix x) { return x.kind == FLOAT32 || x.kind == INT32 ? 4 : x.kind <= FLOAT16 ? 2 : 1; }
INLINE char *at(Matrix x, int64_t z, int64_t i, int64_t j) { return x.values + z * x.batch + i * x.down + j * x.across; }

INLINE uint64_t mix(uint64_t x) {  // SplitMix64's, which is one to one
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9, x = (x ^ x >> 27) * 0x94d049bb133111eb;
    return x ^ x >> 31;
}

INLINE float value(Matrix x, const char *place) {
    if (x.kind == FLOAT32) return *(float *)place;
    if (x.kind == BFLOAT16) return float_of((uint32_t)*(uint16_t *)place << 16);
    return x.table[x.kind == FLOAT16 ? *(uint16_t *)place : *(uint8_t *)place];
}

INLINE double element(Matrix x, int64_t z, int64_t i, int64_t j, double absent) {
    return x.values ? value(x, at(x, z, i, j)) : absent;
}

// Reads `n` values, `step` bytes apart, and prefetches those that lie `ahead` bytes further on.
INLINE void widen(Matrix x, const char *from, int64_t step, int64_t n, int64_t ahead, float *restrict to) {
    int64_t whole = step == size_of(x) && x.kind <= BFLOAT16 ? n / 32 * 32 : 0;
    for (int64_t i = 0; i < whole; i += 32) {
        __builtin_prefetch(from + ahead + i * step, 0, 2), __builtin_prefetch(from + ahead + (i + 16) * step, 0, 2);
        if (x.kind == FLOAT32) memcpy(to + i, from + 4 * i, 128);
        else LANES(32) to[i + lane] = float_of((uint32_t)((uint16_t *)from)[i + lane] << 16);
    }
    for (int64_t i = whole; i < n; i++) to[i] = value(x, from + i * step);
}

INLINE float sum_of_squares(const float *x, int64_t n) {
    float lanes[16] = {0}, total = 0;
    FOR(i, n / 16) LANES(16) lanes[lane] += x[16 * i + lane] * x[16 * i + lane];
    FOR(i, n % 16) lanes[i] += x[n - 1 - i] * x[n - 1 - i];
    UNROLL FOR(lane, 4) total += (lanes[lane] + lanes[lane + 4]) + (lanes[lane + 8] + lanes[lane + 12]);
    return total;
}

// Changes whenever one word does. The hashes of spans are added up, in any order.
INLINE uint64_t hash(const char *values, int64_t bytes, int64_t z, int64_t row, int64_t column) {
    uint32_t total = bytes % 4 ? *(uint16_t *)(values + bytes - 2) : 0, key = 1;
    FOR(i, bytes / 4) {
        uint32_t word = ((uint32_t *)values)[i];
        total += (word ^ word >> 15) * (key += 0x3c6ef372);
    }
    return mix(mix(z << 48 ^ row << 24 ^ column) + total);
}

// The scratch holds each column's weight, then each weight times its column's scale, and then B's
// checksums: for each DEPTH rows of B, a row of `width` for each, and one more for their squares.
INLINE float *folded(Job *job, int64_t z, int64_t chunk) {
    return job->scratch + 2 * job->n + (z * pieces(job->k, DEPTH) + chunk) * (DEPTH + 1) * job->width;
}

// Adds `n` values to the checksums. Column j belongs to checksum j % width.
INLINE void fold(const float *x, const float *weights, int64_t n, int64_t width, float *restrict sums, float *restrict squares) {
    for (int64_t j = 0, w = 0; j < n; j += 16, w = w + 16 < width ? w + 16 : 0) {
#define FOLD(lanes) LANES(lanes) { float term = x[j + lane] * weights[j + lane]; sums[w + lane] += term, squares[w + lane] += term * term; }
        if (j + 16 <= n) FOLD(16) else FOLD(n - j)
    }
}

INLINE void fold_b(Job *job, int64_t z, int64_t top) {
    Matrix b = job->b;
    int64_t n = job->n, width = job->width, span = SPAN / width * width, depth = least(DEPTH, job->k - top);
    float *sums = folded(job, z, top / DEPTH), *squares = sums + DEPTH * width, *weights = job->scratch + n, line[SPAN];
    memset(sums, 0, 4 * depth * width), memset(squares, 0, 4 * width);
    if (b.across <= b.down) FOR(k, depth) for (int64_t j = 0; j < n; j += span) {
        widen(b, at(b, z, top + k, j), b.across, least(span, n - j), 4096, line);
        fold(line, weights + j, least(span, n - j), width, sums + k * width, squares);
    }
    else FOR(w, width) {
        float column[DEPTH] = {0}, sizes[DEPTH] = {0};
        for (int64_t j = w; j < n; j += width) {
            widen(b, at(b, z, top, j), b.down, depth, 4 * width * b.across, line);
            FOR(k, depth) column[k] += line[k] * weights[j], sizes[k] += line[k] * weights[j] * (line[k] * weights[j]);
        }
        FOR(k, depth) sums[k * width + w] = column[k], squares[w] += sizes[k];
    }
}

// Stage two: works out the elements of one checksum in float64, and holds each to its own limit.
static void examine(Job *job, int64_t z, int64_t i, int64_t w) {
    if (ADD(job->suspects, 1) >= 16 + job->batches * job->m * job->width / 1024) return (void)ADD(job->undecided, 1);
    for (int64_t j = w; j < job->n; j += job->width) {
        double scale = job->alpha * element(job->row_scales, z, i, j, 1) * element(job->column_scales, z, i, j, 1);
        double bias = job->beta * element(job->bias, z, i, j, 0), k = job->k;
        double sum = 0, peak = 0, squares = 0, sizes = DBL_MIN, flushed = 2 * k * FLT_MIN * (1 + fabs(scale));
        FOR(inner, job->k) {
            double a = element(job->a, z, i, inner, 0), b = element(job->b, z, inner, j, 0), term = scale * a * b;
            sum += term, squares += term * term, sizes += fabs(term), peak = fabs(sum) > peak ? fabs(sum) : peak;
            if (fabs(a) < FLT_MIN || fabs(b) < FLT_MIN) flushed += fabs(term);
        }
        peak += fabs(bias), sizes += fabs(bias);
        double limit = UNIT * (4 * sqrt(k * (peak * peak + squares)) + k * peak * peak / sizes) + flushed;
        limit += job->rounding * (fabs(sum + bias) + limit + (job->bias.values ? fabs(sum) + fabs(bias) : 0));
        if (job->c.kind == FLOAT16) limit += 0x1p-24;
        double error = fabs(element(job->c, z, i, j, 0) - sum - bias);
        int may_overflow = !(sizes < 1e38 && sizes < 1e38 * fabs(scale) + 1) || (job->c.kind == FLOAT16 && peak + limit > 65504);
        if (may_overflow) ADD(job->undecided, 1);
        else if (!(error <= limit)) ADD(job->wrong, 1);
    }
}

// Rounds to nearest even. Returns whether kernels differ on some value: NaN, overflow or a denormal.
INLINE int narrow(const float *x, int64_t n, int64_t kind, uint16_t *restrict to) {
    uint32_t odd = 0, largest = bits_of(kind == FLOAT16 ? 65504 : 0x1p100f);
    FOR(i, n) odd |= ((bits_of(x[i]) & 0x7fffffff) > largest) | ((bits_of(x[i]) & 0x7fffffff) - 1 < 0x7fffff);
    if (kind == BFLOAT16) FOR(i, n) to[i] = (bits_of(x[i]) + 0x7fff + (bits_of(x[i]) >> 16 & 1)) >> 16;
    else FOR(i, n) {
        uint32_t size = bits_of(fabsf(x[i])), normal = (size - (112 << 23) + 0xfff + (size >> 13 & 1)) >> 13;
        to[i] = (bits_of(x[i]) >> 16 & 0x8000) | (size < 113 << 23 ? bits_of(fabsf(x[i]) + .5f) - bits_of(.5f) : normal);
    }
    return odd;
}

// Rounds again, by addition this time, and returns whether that differs from what was stored.
INLINE int misrounded(const float *x, const float *stored, int64_t n, int64_t kind) {
    uint32_t differ = 0, smallest = kind == FLOAT16 ? 113 << 23 : 0, dropped = (kind == FLOAT16 ? 13 : 16) << 23;
    FOR(i, n) {
        uint32_t binade = bits_of(x[i]) & 0x7f800000;
        float large = float_of((binade > smallest ? binade : smallest) + dropped);
        differ |= (bits_of(fabsf(x[i]) + large - large) | (bits_of(x[i]) & 1u << 31)) ^ bits_of(stored[i]);
    }
    return differ != 0;
}

// Stage one for a row, whose checksums should be `expected`. Adds to the evidence and the stored hash.
INLINE void check_row(Job *job, int64_t z, int64_t i, const float *expected, float a_squares, const float *b_squares, uint64_t *hashes) {
    Matrix c = job->c, result = job->result, bias = job->bias;
    int64_t width = job->width, span = SPAN / width * width, row = job->first_row + i;
    float line[SPAN], other[SPAN], sums[2][width], squares[2][width];
    memset(sums, 0, sizeof sums), memset(squares, 0, sizeof squares);
    for (int64_t j = 0; j < job->n; j += span) {
        int64_t n = least(span, job->n - j);
        char *stored = at(result, z, i, j);
        if (result.values == c.values) hashes[1] += hash(stored, n * c.across, z, row, j);
        widen(c, at(c, z, i, j), c.across, n, 4096, line);
        fold(line, job->scratch + j, n, width, sums[0], squares[0]);
        if (result.values != c.values) {
            int odd = narrow(line, n, result.kind, (uint16_t *)stored);
            hashes[0] += hash((char *)line, 4 * n, z, row, j), hashes[1] += hash(stored, 2 * n, z, row, j);
            widen(result, stored, 2, n, 0, other);
            if (odd) ADD(job->undecided, 1);
            else if (misrounded(line, other, n, result.kind)) ADD(job->wrong, 1);
        }
        if (!bias.values) continue;
        widen(bias, at(bias, z, i, j), bias.across, n, 0, other);
        fold(other, job->scratch + j, n, width, sums[1], squares[1]);
    }
    double scale = job->alpha * element(job->row_scales, z, i, 0, 1), beta = job->beta, terms = scale * scale * a_squares / job->k;
    double limit = job->limit * job->limit, floor = c.kind == FLOAT16 ? 0x1p-48 * job->n / width : 0, allowed[width];
    int suspect[width], any = 0;
    FOR(w, width) {
        double gap = sums[0][w] - scale * expected[w] - beta * sums[1][w];
        allowed[w] = limit * (squares[0][w] + beta * beta * squares[1][w] + terms * b_squares[w]) + floor;
        any |= suspect[w] = !((gap * gap <= allowed[w]) & (allowed[w] < INFINITY));
    }
    if (any) FOR(w, width) if (suspect[w]) examine(job, z, i, w);
    if (z == 0 && i < job->band && squares[0][0] > 0 && !job->tolerance)
        job->tolerance = sqrt(allowed[0] * pieces(job->n, width) / squares[0][0]);
}

INLINE void check_band(Job *job, Kernel *kernel, int64_t z, int64_t top) {
    Matrix a = job->a;
    int64_t height = least(job->band, job->m - top), width = job->width, by_rows = a.across <= a.down;
    int64_t down = by_rows ? DEPTH + 16 : 1, along = by_rows ? 1 : BAND + 16, padded = pieces(height, ROWS) * ROWS;
    float block[DEPTH * (BAND + 16)] __attribute__((aligned(64))), expected[padded * width], a_squares[BAND] = {0}, b_squares[width];
    memset(expected, 0, sizeof expected), memset(b_squares, 0, sizeof b_squares);
    for (int64_t k = 0; k < job->k; k += DEPTH) {
        int64_t depth = least(DEPTH, job->k - k);
        for (int64_t i = height; i < padded; i++) FOR(d, depth) block[i * down + d * along] = 0;
        if (by_rows) FOR(i, height) {
            widen(a, at(a, z, top + i, k), a.across, depth, 4 * a.down, block + i * down);
            a_squares[i] += sum_of_squares(block + i * down, depth);
        }
        else FOR(d, depth) {
            widen(a, at(a, z, top, k + d), a.down, height, 8 * a.across, block + d * along);
            FOR(i, height) a_squares[i] += block[d * along + i] * block[d * along + i];
        }
        const float *b = folded(job, z, k / DEPTH);
        FOR(w, width) b_squares[w] += b[DEPTH * width + w];
        for (int64_t w = 0; w < width; w += PANEL)
            for (int64_t i = 0; i < height; i += ROWS) kernel(block + i * down, down, along, b + w, depth, expected + i * width + w, width);
    }
    uint64_t hashes[2] = {0};
    FOR(i, height) check_row(job, z, top + i, expected + i * width, a_squares[i], b_squares, hashes);
    ADD(job->evidence, hashes[0]), ADD(job->stored, hashes[1]);
}

INLINE void hash_band(Job *job, int64_t z, int64_t top) {
    uint64_t total = 0, span = SPAN / job->width * job->width;
    for (int64_t i = top; i < least(top + job->band, job->m); i++)
        for (int64_t j = 0; j < job->n; j += span)
            total += hash(at(job->result, z, i, j), least(span, job->n - j) * size_of(job->result), z, job->first_row + i, j);
    ADD(job->stored, total);
}

// For an integer product: `width` rows of a times the vector at b, modulo 2^64, into the result.
#define PROJECT(T)                                                                                        \
    if (a.across == sizeof(T)) FOR(i, height) {                                                           \
        uint64_t total = 0;                                                                               \
        FOR(k, inner) total += ((T *)at(a, z, top + i, 0))[k] * key[k];                                   \
        to[i] = total;                                                                                    \
    }                                                                                                     \
    else if (a.down == sizeof(T)) FOR(k, inner) FOR(i, height) to[i] += ((T *)at(a, z, top, k))[i] * key[k]; \
    else FOR(i, height) FOR(k, inner) to[i] += *(T *)at(a, z, top + i, k) * key[k];

INLINE void project_band(Job *job, int64_t z, int64_t top) {
    Matrix a = job->a;
    int64_t height = least(job->width, job->m - top), inner = job->k;
    const uint64_t *key = (uint64_t *)job->b.values;
    uint64_t to[height];
    memset(to, 0, sizeof to);
    if (a.kind == INT8) { PROJECT(int8_t) } else if (a.kind == UINT8) { PROJECT(uint8_t) } else { PROJECT(int32_t) }
    memcpy(job->result.values + 8 * top, to, 8 * height);
}

#ifdef __x86_64__
// The same sums, at nearly the speed of memory. VNNI multiplies int8 values by one byte of the key at
// a time, so `bias` has a row for each of the key's 8 bytes, padded with zeros to whole vectors.
#define VNNI __attribute__((target("avx512f,avx512dq,avx512bw,avx512vl,avx512vnni")))
#define LONGEST_SUM 65536  // this many products of two bytes fit in 32 bits
#define SLAB 32            // columns that are interleaved at a time

VNNI INLINE __m512i load_up_to(const char *from, int64_t bytes) {
    __builtin_prefetch(from + 512);
    return bytes >= 64 ? _mm512_loadu_si512(from) : _mm512_maskz_loadu_epi8(bytes > 0 ? ~0ull >> (64 - bytes) : 0, from);
}

VNNI INLINE void project_int8_rows(Job *job, int64_t top, int64_t height, uint64_t *to) {
    for (int64_t i = 0; i < height; i += 2) {
        int64_t rows[2] = {i, least(i + 1, height - 1)};
        __m512i sums[2][8] = {0};
        for (int64_t k = 0; k < job->k; k += 64) UNROLL FOR(r, 2) {
            __m512i values = load_up_to(at(job->a, 0, top + rows[r], 0) + k, job->k - k);
            UNROLL FOR(byte, 8) sums[r][byte] = _mm512_dpbusd_epi32(sums[r][byte], _mm512_loadu_si512(at(job->bias, 0, byte, 0) + k), values);
        }
        UNROLL FOR(r, 2) {
            to[rows[r]] = 0;
            UNROLL FOR(byte, 8) to[rows[r]] += (uint64_t)_mm512_reduce_add_epi32(sums[r][byte]) << 8 * byte;
        }
    }
}

VNNI INLINE void project_int8_columns(Job *job, int64_t top, int64_t height, uint64_t *to) {
    __m512i sums[pieces(height, 64)][4][8], fours[SLAB / 4][4];
    memset(sums, 0, sizeof sums);
    for (int64_t k = 0; k < job->k; k += SLAB) for (int64_t i = 0; i < height; i += 64) {
        UNROLL FOR(f, SLAB / 4) {  // Each 32-bit lane gets four neighbours of one row.
            __m512i x[4];
            UNROLL FOR(j, 4) x[j] = load_up_to(at(job->a, 0, top + i, least(k + 4 * f + j, job->k - 1)), height - i);
            __m512i low[] = {_mm512_unpacklo_epi8(x[0], x[1]), _mm512_unpackhi_epi8(x[0], x[1])};
            __m512i high[] = {_mm512_unpacklo_epi8(x[2], x[3]), _mm512_unpackhi_epi8(x[2], x[3])};
            UNROLL FOR(j, 2) fours[f][2 * j] = _mm512_unpacklo_epi16(low[j], high[j]), fours[f][2 * j + 1] = _mm512_unpackhi_epi16(low[j], high[j]);
        }
        FOR(byte, 8) {
            __m512i sum[4];
            UNROLL FOR(q, 4) sum[q] = sums[i / 64][q][byte];
            UNROLL FOR(f, SLAB / 4) UNROLL FOR(q, 4)
                sum[q] = _mm512_dpbusd_epi32(sum[q], _mm512_set1_epi32(*(int32_t *)(at(job->bias, 0, byte, 0) + k + 4 * f)), fours[f][q]);
            UNROLL FOR(q, 4) sums[i / 64][q][byte] = sum[q];
        }
    }
    FOR(i, height) {  // Unpacking works within groups of 16 bytes, which shuffles the rows.
        to[i] = 0;
        FOR(byte, 8) to[i] += (uint64_t)((int32_t *)&sums[i / 64][i / 4 % 4][byte])[i / 16 % 4 * 4 + i % 4] << 8 * byte;
    }
}

// A 64-bit multiplication is slow, so the key is taken as a signed lower half and an upper one.
VNNI INLINE void project_int32_rows(Job *job, int64_t top, int64_t height, uint64_t *to) {
    for (int64_t i = 0; i < height; i += 4) {
        __m512i lower[4] = {0}, upper[4] = {0};
        for (int64_t k = 0; k < job->k; k += 8) {
            __mmask8 present = 0xff >> (8 - least(8, job->k - k));
            __m512i key = _mm512_maskz_loadu_epi64(present, job->b.values + 8 * k);
            __m512i key_upper = _mm512_srli_epi64(_mm512_add_epi64(key, _mm512_set1_epi64(1ll << 31)), 32);
            UNROLL FOR(r, 4) {
                const char *from = at(job->a, 0, top + least(i + r, height - 1), 0) + 4 * k;
                __builtin_prefetch(from + 1024);
                __m512i values = _mm512_cvtepi32_epi64(_mm256_maskz_loadu_epi32(present, from));
                lower[r] = _mm512_add_epi64(lower[r], _mm512_mul_epi32(values, key));
                upper[r] = _mm512_add_epi64(upper[r], _mm512_mul_epu32(values, key_upper));
            }
        }
        UNROLL FOR(r, 4) to[least(i + r, height - 1)] = _mm512_reduce_add_epi64(_mm512_add_epi64(lower[r], _mm512_slli_epi64(upper[r], 32)));
    }
}

VNNI static void project_band_avx512(Job *job, int64_t z, int64_t top) {
    Matrix a = job->a;
    int64_t height = least(job->width, job->m - top);
    uint64_t *to = (uint64_t *)job->result.values + top;
    if (a.kind == INT8 && job->k <= LONGEST_SUM && a.across == 1) project_int8_rows(job, top, height, to);
    else if (a.kind == INT8 && job->k <= LONGEST_SUM && a.down == 1) project_int8_columns(job, top, height, to);
    else if (a.kind == INT32 && a.across == 4) project_int32_rows(job, top, height, to);
    else project_band(job, z, top);
}
#endif

// Every thread runs one of these, and takes pieces of the job until none is left.
#define EACH(rows, height)                                                \
    for (int64_t each = pieces(rows, height), piece, z, top;              \
         (piece = ADD(job->next, 1)) < job->batches * each && (z = piece / each, top = piece % each * (height), 1);)
#define DEFINE(name, target, lanes, vectors, project)                                                            \
    target static void kernel_##name(const float *a, int64_t down, int64_t along, const float *b, int64_t depth, \
                                     float *sums, int64_t width) {                                               \
        typedef float Vector __attribute__((vector_size(4 * lanes), aligned(4)));                                \
        for (int w = 0; w < PANEL; w += lanes * vectors) {                                                       \
            Vector sum[ROWS][vectors];                                                                           \
            UNROLL FOR(r, ROWS) UNROLL FOR(v, vectors) sum[r][v] = (Vector){0};                                  \
            FOR(k, depth) UNROLL FOR(r, ROWS) UNROLL FOR(v, vectors)                                             \
                sum[r][v] += a[r * down + k * along] * ((Vector *)(b + k * width + w))[v];                       \
            UNROLL FOR(r, ROWS) UNROLL FOR(v, vectors) ((Vector *)(sums + r * width + w))[v] += sum[r][v];       \
        }                                                                                                        \
    }                                                                                                            \
    target void fold_##name(Job *job) { EACH(job->k, DEPTH) fold_b(job, z, top); }                               \
    target void check_##name(Job *job) { EACH(job->m, job->band) check_band(job, kernel_##name, z, top); }       \
    target void hash_##name(Job *job) { EACH(job->m, job->band) hash_band(job, z, top); }                        \
    target void project_##name(Job *job) { EACH(job->m, job->width) project(job, z, top); }

DEFINE(portable, , 4, 1, project_band)
#ifdef __x86_64__
DEFINE(avx2, __attribute__((target("avx2,fma"))), 8, 1, project_band)
DEFINE(avx512, __attribute__((target("avx512f,avx512dq,avx512bw,avx512vl"))), 16, 2, project_band_avx512)
#endif

// Runs `first` and then `second`, either of which may be null, on PyTorch's own OpenMP threads.
typedef void Work(Job *);
void run(Job *job, Work *first, Work *second, void (*parallel)(Work *, Job *, unsigned, unsigned), int threads) {
    // Weights differ in size as well as sign, so that two equal errors do not cancel.
    if (first) FOR(j, job->n) {
        job->scratch[j] = float_of(bits_of(1) | (mix(j + 1) & 0x801fffff));
        job->scratch[job->n + j] = job->scratch[j] * element(job->column_scales, 0, 0, j, 1);
    }
    int64_t bands = job->batches >= threads ? pieces(job->m, BAND) : threads * pieces(job->m, threads * BAND);
    job->band = bands ? ROWS * pieces(job->m, bands * ROWS) : BAND;  // Every thread gets as many.
    FOR(phase, 2) {
        Work *work = phase ? second : first;
        job->next = 0;
        if (work) parallel && threads > 1 ? parallel(work, job, threads, 0) : work(job);
    }
}

// c = a @ b by oneDNN, whose functions `api` lists in the order of onednn.py. Returns 0 for success.
typedef int Call(void *, void *, void *, void *, void *, void *, void *);
#define CALL(i, a, b, c, d, e, f, g) api[i]((void *)(a), (void *)(b), (void *)(c), (void *)(d), (void *)(e), (void *)(f), (void *)(g))
int matmul(Job *job, Call **api, void *engine, int64_t dimensions) {
    Matrix matrices[3] = {job->a, job->b, job->c};
    int64_t z = job->batches, shapes[3][16] = {{z, job->m, job->k}, {z, job->k, job->n}, {z, job->m, job->n}}, skip = 3 - dimensions;
    struct { int role; void *memory; } arguments[3] = {{1}, {33}, {17}};  // source, weights, destination
    void *layouts[3] = {0}, *description = 0, *primitive = 0, *stream = 0;
    int failed = 0;
    FOR(i, 3) {
        Matrix x = matrices[i];
        int64_t size = size_of(x), strides[16] = {x.batch / size, x.down / size, x.across / size};
        failed = failed || CALL(0, &layouts[i], dimensions, shapes[i] + skip, 3 - x.kind, strides + skip, 0, 0) ||
                 CALL(1, &arguments[i].memory, layouts[i], engine, x.values, 0, 0, 0);
    }
    failed = failed || CALL(2, &description, engine, layouts[0], layouts[1], 0, layouts[2], 0) ||
             CALL(3, &primitive, description, 0, 0, 0, 0, 0) || CALL(4, &stream, engine, 1, 0, 0, 0, 0) ||
             CALL(5, primitive, stream, 3, arguments, 0, 0, 0);
    void *made[] = {stream, primitive, description, arguments[0].memory, arguments[1].memory, arguments[2].memory, layouts[0], layouts[1], layouts[2]};
    FOR(i, 9) if (made[i]) CALL(i < 3 ? 6 + i : 8 + i / 3, made[i], 0, 0, 0, 0, 0, 0);
    return failed;
}
