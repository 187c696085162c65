/* For LD_PRELOAD: counts the bytes that a process holds from malloc and its relatives.
 *
 * The file allocated-PID in its working directory always has the most that it has held, as one 64-bit number. Unlike the
 * resident size, that does not depend on the page cache, on the allocator's pools, or on the kernel's approximate counters.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <malloc.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

void *__libc_malloc(size_t), *__libc_calloc(size_t, size_t), *__libc_realloc(void *, size_t);
void *__libc_memalign(size_t, size_t), __libc_free(void *);

static _Atomic int64_t held, peak_before_main, *peak = &peak_before_main;

__attribute__((constructor)) static void open_the_file(void) {
    char path[32];
    snprintf(path, sizeof path, "allocated-%d", getpid());
    int file = open(path, O_RDWR | O_CREAT | O_TRUNC, 0644);
    if (file < 0 || ftruncate(file, sizeof *peak) != 0) abort();
    peak = mmap(NULL, sizeof *peak, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
}

/* Notes that `block` has taken the place of so many bytes. */
static void *counted(void *block, int64_t freed_bytes) {
    int64_t more = (int64_t)malloc_usable_size(block) - freed_bytes;
    int64_t now = atomic_fetch_add(&held, more) + more, most = *peak;
    while (now > most && !atomic_compare_exchange_weak(peak, &most, now)) {}
    return block;
}

void *malloc(size_t size) { return counted(__libc_malloc(size), 0); }
void *calloc(size_t count, size_t size) { return counted(__libc_calloc(count, size), 0); }
void *memalign(size_t alignment, size_t size) { return counted(__libc_memalign(alignment, size), 0); }
void *aligned_alloc(size_t alignment, size_t size) { return memalign(alignment, size); }

int posix_memalign(void **block, size_t alignment, size_t size) {
    return (*block = memalign(alignment, size)) ? 0 : ENOMEM;
}

void *realloc(void *block, size_t size) {
    int64_t before = malloc_usable_size(block);
    void *moved = __libc_realloc(block, size);
    return counted(moved, moved || size == 0 ? before : 0);
}

void free(void *block) {
    counted(NULL, malloc_usable_size(block));
    __libc_free(block);
}
