/* A network that damages one message of a run, in a way that its own checks miss. It is loaded with LD_PRELOAD.
 *
 * FLIP_BYTE is the place of the byte, counted from the message's end if it is negative. The first FLIP_AFTER messages
 * of each process are spared. The file FLIP_MARK is made when the bit is flipped. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

enum { LONGEST = 4096 };

/* Gives the bytes themselves, or a damaged copy. */
static const void *perhaps_damaged(const void *bytes, size_t length) {
    static int messages;
    static unsigned char copy[LONGEST];
    long place = atol(getenv("FLIP_BYTE"));
    if (++messages <= atoi(getenv("FLIP_AFTER")) || length <= (size_t)labs(place) || length > LONGEST)
        return bytes;
    int mark = open(getenv("FLIP_MARK"), O_CREAT | O_EXCL | O_WRONLY, 0600);
    if (mark < 0)
        return bytes;
    close(mark);
    memcpy(copy, bytes, length);
    copy[place < 0 ? (long)length + place : place] ^= 1;
    return copy;
}

#ifdef UNDER_MPI
#include <mpi.h>

int MPI_Bsend(const void *bytes, int length, MPI_Datatype type, int to, int tag, MPI_Comm world) {
    return PMPI_Bsend(perhaps_damaged(bytes, length), length, type, to, tag, world);
}
#else
ssize_t send(int socket, const void *bytes, size_t length, int flags) {
    ssize_t (*real_send)(int, const void *, size_t, int) = dlsym(RTLD_NEXT, "send");
    int domain = 0, type = 0;
    socklen_t size = sizeof domain;
    getsockopt(socket, SOL_SOCKET, SO_DOMAIN, &domain, &size);
    getsockopt(socket, SOL_SOCKET, SO_TYPE, &type, &size);
    int is_tcp = domain == AF_INET && type == SOCK_STREAM;
    return real_send(socket, is_tcp ? perhaps_damaged(bytes, length) : bytes, length, flags);
}
#endif
