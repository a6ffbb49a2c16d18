// Fingerprints of CPU memory, one for each block of 64 KiB. See fingerprint.py.
#include <stdint.h>
#include <string.h>

#define BLOCK_BYTES 65536
#define ROW_BYTES 64
#define ROWS_PER_ROUND 16
// Blocks that a thread takes at a time. Less than twice this is not worth starting threads for.
#define BLOCKS_PER_TASK 8
#define ODD 0x9E3779B97F4A7C15ull

typedef uint64_t row __attribute__((vector_size(ROW_BYTES), aligned(1)));
typedef uint64_t block_function(const uint8_t *, uint64_t);
typedef void parallel_function(void (*)(void *), void *, unsigned, unsigned);

static row keys[ROWS_PER_ROUND];
static block_function *hash_block;
static parallel_function *parallel;

static inline uint64_t mix(uint64_t x) {
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9ull;
    x = (x ^ x >> 27) * 0x94D049BB133111EBull;
    return x ^ x >> 31;
}

// `sums` changes with any one word. `products` depends on where each word is, and so sees words
// that were swapped and changes that cancel in a sum. Both are stirred after each round of rows.
static inline __attribute__((always_inline)) uint64_t hash(const uint8_t *bytes, uint64_t size) {
    row sums = keys[0], products = keys[1];
    uint8_t padded[ROWS_PER_ROUND * ROW_BYTES];
    for (uint64_t at = 0; at < size; at += sizeof padded) {
        const uint8_t *round = bytes + at;
        if (size - at < sizeof padded) {
            memset(padded, 0, sizeof padded);
            round = memcpy(padded, round, size - at);
        }
        for (int i = 0; i < ROWS_PER_ROUND; i++) {
            __builtin_prefetch(bytes + at + 4 * sizeof padded + i * ROW_BYTES, 0, 2);
            row words = ((const row *)round)[i], keyed = words ^ keys[i];
            sums += words;
            products += (keyed & 0xFFFFFFFF) * (keyed >> 32);
        }
        sums = (sums ^ sums >> 29) * ODD;
        products = (products ^ products >> 29) * ODD;
    }
    uint64_t total = size;
    for (int i = 0; i < ROW_BYTES / 8; i++)
        total += mix(sums[i]) + mix(products[i]);
    return total ? total : 1; // 0 stands for a block that has no fingerprint yet
}

static uint64_t hash_plain(const uint8_t *bytes, uint64_t size) { return hash(bytes, size); }
#ifdef __x86_64__
__attribute__((target("avx2"))) static uint64_t hash_avx2(const uint8_t *bytes, uint64_t size) {
    return hash(bytes, size);
}
__attribute__((target("avx512f,avx512dq"))) static uint64_t hash_avx512(const uint8_t *bytes, uint64_t size) {
    return hash(bytes, size);
}
#endif

// `gomp_parallel` runs a function on PyTorch's own threads. It may be null.
void prepare(uintptr_t gomp_parallel) {
    parallel = (parallel_function *)gomp_parallel;
    for (int i = 0; i < ROWS_PER_ROUND; i++)
        for (int j = 0; j < ROW_BYTES / 8; j++)
            keys[i][j] = mix((i * 8 + j + 1) * ODD);
    hash_block = hash_plain;
#ifdef __x86_64__
    if (__builtin_cpu_supports("avx2"))
        hash_block = hash_avx2;
    if (__builtin_cpu_supports("avx512dq"))
        hash_block = hash_avx512;
#endif
}

struct scan {
    const uint8_t *bytes;
    uint64_t size, *table, next_block, before, after;
};

static void scan_blocks(void *shared) {
    struct scan *scan = shared;
    uint64_t blocks = (scan->size + BLOCK_BYTES - 1) / BLOCK_BYTES, before = 0, after = 0, first;
    while ((first = __atomic_fetch_add(&scan->next_block, BLOCKS_PER_TASK, __ATOMIC_RELAXED)) < blocks)
        for (uint64_t i = first; i < first + BLOCKS_PER_TASK && i < blocks; i++) {
            uint64_t left = scan->size - i * BLOCK_BYTES;
            uint64_t now = hash_block(scan->bytes + i * BLOCK_BYTES, left < BLOCK_BYTES ? left : BLOCK_BYTES);
            after += mix(now + i * ODD);
            if (scan->table) {
                before += mix((scan->table[i] ? scan->table[i] : now) + i * ODD);
                scan->table[i] = now;
            }
        }
    __atomic_fetch_add(&scan->before, before, __ATOMIC_RELAXED);
    __atomic_fetch_add(&scan->after, after, __ATOMIC_RELAXED);
}

// Returns the fingerprint of `size` bytes. If there is a `table`, the blocks' own fingerprints
// replace its entries from `first_entry` on, and table[0] gets what the old entries added up to.
int64_t scan(uintptr_t address, uint64_t size, int64_t *table, uint64_t first_entry) {
    struct scan job = {(const uint8_t *)address, address ? size : 0, table ? (uint64_t *)table + first_entry : 0};
    if (parallel && size >= 2 * BLOCKS_PER_TASK * BLOCK_BYTES)
        parallel(scan_blocks, &job, 0, 0);
    else
        scan_blocks(&job);
    if (table)
        table[0] = job.before;
    return job.after;
}
