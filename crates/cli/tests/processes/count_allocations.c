/* For LD_PRELOAD: counts the bytes that a process holds from malloc and its relatives.
 *
 * The file allocated-PID in its working directory has two 64-bit numbers. The first is the most that it has held, which depends
 * neither on the page cache nor on the allocator's pools. The second is its peak resident size without the pages of files, as of
 * the last large block that it has freed. Unlike /proc, the file outlasts the process.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <malloc.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

void *__libc_malloc(size_t), *__libc_calloc(size_t, size_t), *__libc_realloc(void *, size_t);
void *__libc_memalign(size_t, size_t), __libc_free(void *);

static _Atomic int64_t held, peaks_before_main[2], *peak = peaks_before_main;

__attribute__((constructor)) static void open_the_file(void) {
    char path[32];
    snprintf(path, sizeof path, "allocated-%d", getpid());
    int file = open(path, O_RDWR | O_CREAT | O_TRUNC, 0644);
    if (file < 0 || ftruncate(file, sizeof peaks_before_main) != 0) abort();
    peak = mmap(NULL, sizeof peaks_before_main, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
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

static void note_resident_size(void) {
    char status[4096] = {0};
    int error = errno, file = open("/proc/self/status", O_RDONLY | O_CLOEXEC);
    if (read(file, status, sizeof status - 1) > 0) {
        char *most = strstr(status, "VmHWM:"), *of_files = strstr(status, "RssFile:");
        if (most && of_files) peak[1] = 1024 * (atol(most + strlen("VmHWM:")) - atol(of_files + strlen("RssFile:")));
    }
    close(file);
    errno = error;
}

void free(void *block) {
    if (malloc_usable_size(block) >= 256 << 10) note_resident_size();
    counted(NULL, malloc_usable_size(block));
    __libc_free(block);
}
