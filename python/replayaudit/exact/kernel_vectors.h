// The vector loops, written once for AVX2 and AVX-512. Each returns how many columns it has done.

typedef float KERNEL(Floats) __attribute__((vector_size(4 * LANES)));

// Steps between emptying the accumulators: 512 products of 53 bits, or of 22, in each lane.
#define RUN (256 * LANES)

// For a loop that walks `height` rows side by side: how far from column `c` it will be in a moment.
// The processor's own prefetcher loses track at the end of every row and page.
#define AHEAD(c, height) (PREFETCH_ELEMENTS + ((c) + PREFETCH_ELEMENTS < columns ? 0 : ((height) - 1) * columns))

TARGET INLINE VECTOR KERNEL(load)(const void *from) {
    VECTOR vector;
    memcpy(&vector, from, sizeof vector);
    return vector;
}

TARGET INLINE VECTOR KERNEL(truncated)(const void *from) { return V(cvttps_epi32)((KERNEL(Floats))KERNEL(load)(from)); }

// As `integer` in kernels.c.
TARGET INLINE VECTOR KERNEL(integers)(const int32_t *from, int is_float, VECTOR *malformed) {
    VECTOR words = KERNEL(load)(from);
    if (!is_float) return words;
    VECTOR whole = V(cvttps_epi32)((KERNEL(Floats))words);
    *malformed |= words ^ (VECTOR)V(cvtepi32_ps)(whole);
    return whole;
}

TARGET INLINE VECTOR KERNEL(odd_lanes)(VECTOR vector) { return (VECTOR)V(movehdup_ps)((KERNEL(Floats))vector); }

TARGET INLINE int KERNEL(any)(VECTOR vector) {
    int64_t all = 0;
    for (int lane = 0; lane < LANES / 2; lane++) all |= vector[lane];
    return all != 0;
}

// Adds `values` times the key from column `c` on, limb by limb. Any 32-bit value is exact.
TARGET INLINE void KERNEL(wide_add)(VECTOR by_limb[2], VECTOR values, const Key *key, int64_t c) {
    UNROLL for (int limb = 0; limb < 2; limb++) {
        VECTOR keys = KERNEL(load)(key->wide[limb] + c);
        by_limb[limb] += V(mul_epi32)(values, keys) + V(mul_epi32)(KERNEL(odd_lanes)(values), KERNEL(odd_lanes)(keys));
    }
}

TARGET INLINE __int128 KERNEL(wide_sum)(const VECTOR by_limb[2]) {
    // Carrying the top bits of each lane upwards lets the lanes be added within 64 bits.
    VECTOR low = by_limb[0], high = by_limb[1] + (low >> WIDE_BITS), top = high >> WIDE_BITS;
    low = (low & ((1 << WIDE_BITS) - 1)) + ((high & ((1 << WIDE_BITS) - 1)) << WIDE_BITS);
    int64_t lows = 0, tops = 0;
    for (int lane = 0; lane < LANES / 2; lane++) lows += low[lane], tops += top[lane];
    return lows + (__int128)tops * ((int64_t)1 << 2 * WIDE_BITS);
}

// Adds each of `height` rows, times the key, to `sums`.
TARGET INLINE int64_t KERNEL(wide_rows)(const int32_t *block, int height, int64_t columns, int is_float,
                                        const Key *key, __int128 *sums, int32_t *malformed) {
    int64_t whole = columns - columns % LANES;
    VECTOR bad = {0};
    for (int64_t start = 0; start < whole; start += RUN) {
        VECTOR by_limb[4][2] = {{{0}}};
        for (int64_t c = start, stop = start + RUN < whole ? start + RUN : whole; c < stop; c += LANES)
            UNROLL for (int r = 0; r < height; r++) {
                __builtin_prefetch(block + r * columns + c + AHEAD(c, height));
                KERNEL(wide_add)(by_limb[r], KERNEL(integers)(block + r * columns + c, is_float, &bad), key, c);
            }
        UNROLL for (int r = 0; r < height; r++) sums[r] += KERNEL(wide_sum)(by_limb[r]);
    }
    *malformed |= KERNEL(any)(bad);
    return whole;
}

// Joins three limbs' 32-bit sums, lane by lane, and adds them to 64-bit ones.
TARGET INLINE void KERNEL(add_limbs)(int64_t *sums, const VECTOR limbs[3]) {
    UNROLL for (int half = 0; half < 2; half++, sums += LANES / 2) {
        VECTOR sum = KERNEL(load)(sums);
        UNROLL for (int limb = 0; limb < 3; limb++)
            sum += V(cvtepi32_epi64)(HALF(limbs[limb], half)) << NARROW_BITS * limb;
        memcpy(sums, &sum, sizeof sum);
    }
}

// What `op` must give from column `c` of a row that starts at `row`. Sets *wrong unless that is what is stored.
TARGET INLINE VECTOR KERNEL(expected)(const Requantise *op, VECTOR source, int64_t row, int64_t c, VECTOR *wrong) {
    VECTOR offset = V(set1_epi32)(1 << (op->shift - 1)), zero = {0};
    if (op->bias) offset = V(add_epi32)(offset, KERNEL(truncated)(op->bias + c));
    VECTOR value = V(add_epi32)(source, offset);
    if (op->target) {
        VECTOR target = KERNEL(truncated)(op->target + row + c);
        value = V(sub_epi32)(value, V(sllv_epi32)(target, V(set1_epi32)(op->target_shift)));
    }
    value = V(srav_epi32)(value, V(set1_epi32)(op->shift));
    value = V(min_epi32)(V(max_epi32)(value, V(set1_epi32)(op->low)), V(set1_epi32)(op->high));
    if (op->gate) value = WHERE_GREATER(KERNEL(load)(op->gate + row + c), zero, value);
    *wrong |= KERNEL(load)(op->result + row + c) ^ (VECTOR)V(cvtepi32_ps)(value);
    return value;
}

// Both projections of eight rows of 8-bit values. Two rows are packed into one vector of 16-bit lanes.
//
// If they are the result of an `op`, the same pass checks that, and adds each row of its source times
// `source_key` to `source_sums`, and the result's squares to `energy`. If the rows are in cache,
// `next_tile` says how many elements on the source's next tile begins, and that is fetched meanwhile.
TARGET INLINE int64_t KERNEL(narrow_rows)(const int32_t *matrix, int64_t top, int64_t columns, const int64_t *row_key,
                                          const Key *key, int64_t *right, int64_t *left, int32_t *malformed,
                                          const Requantise *op, const Key *source_key, __int128 *source_sums,
                                          int64_t *energy, int64_t next_tile) {
    int64_t whole = columns - columns % LANES;
    VECTOR bad = {0}, shifted = {0}, interleave;
    for (int lane = 0; lane < LANES / 2; lane++) interleave[lane] = lane % 2 ? 0x0f0e07060d0c0504 : 0x0b0a030209080100;
    const Key keys = *key, source_keys = op ? *source_key : *key;  // Copies, which no store can change.
    int32_t row_limbs[4][3];
    for (int r = 0; r < 8; r++)
        for (int limb = 0; limb < 3; limb++) {
            int16_t bits = row_key[top + r] >> NARROW_BITS * limb & (limb < 2 ? 0x7fff : -1);
            memcpy((char *)&row_limbs[r / 2][limb] + r % 2 * sizeof bits, &bits, sizeof bits);
        }

    for (int64_t start = 0; start < whole; start += RUN) {
        int64_t count = (start + RUN < whole ? RUN : whole - start) / LANES;
        VECTOR by_column[4][RUN / LANES + 8];  // The padding gives each pair other sets of the cache.
        // Only as many pairs at a time as there are registers for their sums.
        for (int first = 0; first < 4; first += PAIRS) {
            VECTOR along[PAIRS][3] = {{{0}}}, by_limb[2 * PAIRS][2] = {{{0}}}, squares = {0};
            for (int64_t i = 0, c = start; i < count; i++, c += LANES)
                UNROLL for (int pair = 0; pair < PAIRS; pair++) {
                    VECTOR values[2];
                    UNROLL for (int r = 2 * pair; r < 2 * pair + 2; r++) {
                        int64_t row = (top + 2 * first + r) * columns, ahead = AHEAD(c, 2 * PAIRS);
                        __builtin_prefetch(matrix + row + c + ahead);
                        if (op) {
                            VECTOR source = KERNEL(integers)(op->source + row + c, op->is_float, &bad);
                            KERNEL(wide_add)(by_limb[r], source, &source_keys, c);
                            if (next_tile) __builtin_prefetch(op->source + row + c + next_tile, 0, 2);
                            else __builtin_prefetch(op->source + row + c + ahead);
                            values[r % 2] = KERNEL(expected)(op, source, row, c, &bad);
                        } else {
                            values[r % 2] = KERNEL(integers)(matrix + row + c, 1, &bad);
                        }
                    }
                    VECTOR packed = V(packs_epi32)(values[0], values[1]);
                    by_column[first + pair][i] = V(shuffle_epi8)(packed, interleave);
                    if (!op) shifted |= V(add_epi16)(packed, V(set1_epi16)(128));
                    if (op && op->is_float) squares = MULTIPLY_PAIRS(squares, packed, packed);
                    UNROLL for (int limb = 0; limb < 3; limb++) {
                        VECTOR column_limbs = KERNEL(load)(keys.narrow[limb] + 2 * c);
                        along[pair][limb] = MULTIPLY_PAIRS(along[pair][limb], packed, column_limbs);
                    }
                }
            UNROLL for (int pair = 0; pair < PAIRS; pair++) {
                int64_t lanes[LANES] = {0}, *two = right + top + 2 * (first + pair);
                KERNEL(add_limbs)(lanes, along[pair]);
                for (int lane = 0; lane < LANES; lane++) two[lane / 2 % 2] += lanes[lane];
            }
            if (op) {
                UNROLL for (int r = 0; r < 2 * PAIRS; r++) source_sums[2 * first + r] += KERNEL(wide_sum)(by_limb[r]);
                for (int lane = 0; lane < LANES / 2; lane++) *energy += (squares[lane] >> 32) + (uint32_t)squares[lane];
            }
        }
        for (int64_t i = 0; i < count; i++) {
            VECTOR down[3] = {{0}};
            UNROLL for (int pair = 0; pair < 4; pair++)
                UNROLL for (int limb = 0; limb < 3; limb++)
                    down[limb] = MULTIPLY_PAIRS(down[limb], by_column[pair][i], V(set1_epi32)(row_limbs[pair][limb]));
            KERNEL(add_limbs)(left + start + i * LANES, down);
        }
    }
    *malformed |= KERNEL(any)(bad | V(srli_epi16)(shifted, 8));
    return whole;
}

#undef RUN
#undef AHEAD
