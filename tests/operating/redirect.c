/* Sends a process's TCP connections to 127.0.0.1 through the relay on the port RELAY_PORT. It is loaded with LD_PRELOAD.
 *
 * The relay learns the port that was meant from the caller's address, which is 127.1 and then that port's two bytes. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <stdlib.h>

int connect(int socket, const struct sockaddr *address, socklen_t length) {
    int (*real_connect)(int, const struct sockaddr *, socklen_t) = dlsym(RTLD_NEXT, "connect");
    const struct sockaddr_in *meant = (const struct sockaddr_in *)address;
    int type = 0;
    socklen_t size = sizeof type;
    getsockopt(socket, SOL_SOCKET, SO_TYPE, &type, &size);
    if (address->sa_family != AF_INET || type != SOCK_STREAM || meant->sin_addr.s_addr != htonl(INADDR_LOOPBACK))
        return real_connect(socket, address, length);
    struct sockaddr_in own = {.sin_family = AF_INET, .sin_addr = {htonl(0x7f010000 | ntohs(meant->sin_port))}};
    struct sockaddr_in relay = *meant;
    relay.sin_port = htons(atoi(getenv("RELAY_PORT")));
    if (bind(socket, (struct sockaddr *)&own, sizeof own))
        return -1;
    return real_connect(socket, (struct sockaddr *)&relay, sizeof relay);
}

/* Gives the port that was meant, so that a process which calls its peer again reaches that, and not the relay itself. */
int getpeername(int socket, struct sockaddr *address, socklen_t *length) {
    int (*real_getpeername)(int, struct sockaddr *, socklen_t *) = dlsym(RTLD_NEXT, "getpeername");
    struct sockaddr_in own = {0};
    socklen_t size = sizeof own;
    if (real_getpeername(socket, address, length))
        return -1;
    getsockname(socket, (struct sockaddr *)&own, &size);
    if (own.sin_family == AF_INET && ntohl(own.sin_addr.s_addr) >> 16 == 0x7f01)
        ((struct sockaddr_in *)address)->sin_port = htons(ntohl(own.sin_addr.s_addr) & 0xffff);
    return 0;
}
