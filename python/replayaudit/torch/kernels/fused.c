// Runs a fused optimizer's kernel twice on a CPU, and takes all fingerprints of that (fused.py).
//
// Each thread goes through its own share in pieces that stay in its second cache, and waits for no
// other. It calls PyTorch's kernel through the dispatcher, by PyTorch's stable C interface.
#include <stdint.h>
#include <string.h>
#include <time.h>

#define BLOCK_BYTES 65536
#define MOST_ARGUMENTS 32
#define MOST_TENSORS 8
#define CPU 0
// The release whose interface this is written for.
#define TORCH_2_11 (2ull << 56 | 11ull << 48)

// fused.py mirrors these, and says what the fields are.
enum { SOUND, IN_DOUBT, FAILED };
struct argument { uint64_t word; int64_t tensors, is_list; };
struct tensor { uintptr_t address, spare, known; int64_t width, type, is_cut, is_written, is_wanted, before, second; };
struct lane { uintptr_t scratch; int64_t next, end, state; uint64_t read[MOST_TENSORS], left[MOST_TENSORS]; int64_t job_ns; };
struct job {
    uintptr_t torch, hash;
    const char *name, *overload;
    struct argument *arguments;
    struct tensor *tensors;
    struct lane *lanes;
    int64_t argument_count, tensor_count, lane_count, piece, is_timed;
};

// `scan_piece` of fingerprint.c.
typedef uint64_t hash_function(const char *, uint64_t, uint64_t, int, const char *);

struct torch {
    int32_t (*from_blob)(void *, int64_t, const int64_t *, const int64_t *, int64_t, int32_t, int32_t, int32_t, uint64_t *);
    int32_t (*new_list)(uint64_t, uint64_t *);
    int32_t (*push_back)(uint64_t, uint64_t);
    int32_t (*call)(const char *, const char *, uint64_t *, uint64_t);
    void (*parallel)(void (*)(void *), void *, unsigned, unsigned);
    int (*thread_number)(void), (*thread_count)(void);
};

static int64_t now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
    return now.tv_sec * 1000000000ll + now.tv_nsec;
}

// A piece's place in the tensor, and in the two copies of it that a lane makes.
static char *own(struct tensor *t, int64_t first) { return (char *)t->address + first * t->width * t->is_cut; }
static char *before(struct tensor *t, struct lane *lane) { return (char *)lane->scratch + t->before; }
static char *second(struct tensor *t, struct lane *lane, int64_t first) {
    return t->spare ? (char *)t->spare + first * t->width : (char *)lane->scratch + t->second;
}

static int32_t run_once(struct job *job, struct lane *lane, int64_t first, int64_t length, int is_second) {
    struct torch *torch = (struct torch *)job->torch;
    struct tensor *t = job->tensors;
    uint64_t stack[MOST_ARGUMENTS];
    int32_t failed = 0;
    for (int64_t i = 0, step = 1; i < job->argument_count; i++) {
        struct argument *each = job->arguments + i;
        stack[i] = each->word;
        if (each->is_list)
            failed |= torch->new_list(each->tensors, &stack[i]);
        for (int64_t j = 0; j < each->tensors && !failed; j++, t++) {
            uint64_t handle;
            char *at = is_second && t->is_written ? second(t, lane, first) : own(t, first);
            failed |= torch->from_blob(at, t->is_cut, &length, &step, 0, t->type, CPU, 0, &handle);
            if (!each->is_list)
                stack[i] = handle;
            else if (!failed)
                failed |= torch->push_back(stack[i], handle);
        }
    }
    return failed || torch->call(job->name, job->overload, stack, TORCH_2_11);
}

// Gives the fingerprint of a tensor's piece, and sets `doubt` unless `other` has the same. If that
// is the piece itself, it is hashed in another way. With `goes_on`, the next piece is prefetched.
static uint64_t hash_both(struct job *job, struct tensor *t, int64_t first, int64_t length, const char *other,
                          int goes_on, int *doubt) {
    hash_function *hash = (hash_function *)job->hash;
    const char *piece = own(t, first);
    uint64_t size = length * t->width, block = first * t->width / BLOCK_BYTES;
    uint64_t found = hash(piece, size, block, 0, goes_on ? piece + size : piece);
    if (other == piece && t->known && found == ((uint64_t *)t->known)[first / job->piece])
        return found; // The last call left just that, so no second hash need confirm it.
    *doubt |= found != hash(other, size, block, other == piece, goes_on ? piece + size + size / 2 : other);
    return found;
}

// Returns what became of the piece. Only a sound one adds to the lane's fingerprints.
static int64_t run_piece(struct job *job, struct lane *lane, int64_t first, int64_t length) {
    uint64_t read[MOST_TENSORS] = {0}, left[MOST_TENSORS] = {0};
    int doubt = 0, goes_on = lane->next < lane->end;
    for (int64_t i = 0; i < job->tensor_count; i++) {
        struct tensor *t = job->tensors + i;
        if (!t->is_written)
            continue;
        memcpy(before(t, lane), own(t, first), length * t->width);
        memcpy(second(t, lane, first), own(t, first), length * t->width);
        if (t->is_wanted)
            read[i] = hash_both(job, t, first, length, own(t, first), 0, &doubt);
    }
    int64_t began_ns = job->is_timed ? now_ns() : 0;
    int32_t failed = run_once(job, lane, first, length, 0);
    lane->job_ns += job->is_timed ? now_ns() - began_ns : 0;
    if (failed || run_once(job, lane, first, length, 1))
        return FAILED;
    for (int64_t i = 0; i < job->tensor_count; i++) {
        struct tensor *t = job->tensors + i;
        if (t->is_written)
            left[i] = hash_both(job, t, first, length, second(t, lane, first), goes_on, &doubt);
        else if (t->is_wanted) // It comes now, or a change just before both runs would go unseen.
            read[i] = hash_both(job, t, first, length, own(t, first), goes_on, &doubt);
    }
    for (int64_t i = 0; i < job->tensor_count && !doubt; i++) {
        lane->read[i] += read[i], lane->left[i] += left[i];
        if (job->tensors[i].known)
            ((uint64_t *)job->tensors[i].known)[first / job->piece] = left[i];
    }
    return doubt ? IN_DOUBT : SOUND;
}

static void run_lanes(void *shared) {
    struct job *job = shared;
    struct torch *torch = (struct torch *)job->torch;
    int threads = job->lane_count > 1 ? torch->thread_count() : 1;
    for (int64_t i = threads > 1 ? torch->thread_number() : 0; i < job->lane_count; i += threads)
        for (struct lane *lane = job->lanes + i; lane->next < lane->end && lane->state == SOUND;) {
            int64_t first = lane->next, rest = lane->end - first;
            lane->next += rest < job->piece ? rest : job->piece;
            lane->state = run_piece(job, lane, first, lane->next - first);
        }
}

// A lane stops after a piece that is not sound, and leaves its copies of that as they are.
void run(struct job *job) {
    job->lane_count > 1 ? ((struct torch *)job->torch)->parallel(run_lanes, job, job->lane_count, 0) : run_lanes(job);
}

static void note_mode(void *modes) {
    volatile float least = 0x1p-126f, denormal = 0x1p-130f;
    union { float value; uint32_t bits; } made = {least / 2}, used = {denormal * 0x1p30f};
    __atomic_fetch_or((int *)modes, 1 << (!made.bits + 2 * !used.bits), __ATOMIC_RELAXED);
}

// Whether all threads treat denormal results and operands alike. Each has a switch of its own.
int treat_denormals_alike(uintptr_t torch, unsigned threads) {
    int modes = 0;
    ((struct torch *)torch)->parallel(note_mode, &modes, threads, 0);
    return !(modes & (modes - 1));
}
