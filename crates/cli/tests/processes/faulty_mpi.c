/* What can go wrong in an MPI job from the moment that a file is there. It is loaded with LD_PRELOAD.
 *
 * With the file "lose", the fabric loses all messages, and tells nobody.
 * With the file "stick", a write to standard error never returns if the main thread or the printer makes it. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>

int MPI_Bsend(const void *bytes, int length, MPI_Datatype type, int to, int tag, MPI_Comm world) {
    return access("lose", F_OK) == 0 ? MPI_SUCCESS : PMPI_Bsend(bytes, length, type, to, tag, world);
}

ssize_t write(int file, const void *bytes, size_t length) {
    ssize_t (*real_write)(int, const void *, size_t) = dlsym(RTLD_NEXT, "write");
    char thread[16];
    prctl(PR_GET_NAME, thread);
    int reports = gettid() == getpid() || strcmp(thread, "printer") == 0;
    while (file == STDERR_FILENO && reports && access("stick", F_OK) == 0)
        pause();
    return real_write(file, bytes, length);
}
