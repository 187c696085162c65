// Runs a command once on each of up to 16 test hosts, and delays the packets between them as a recording says.
//
//     network HOSTS HARSHNESS START_S RECORDING COMMAND...
//
// A test host is a network namespace with a TUN device, a host name and a share of the cores. The namespaces have no
// names and no route to the outside, so any number of these programs can run at once. One thread for each host reads the
// packets that it sends, holds each for its delay, and writes it to the device of its destination.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { MOST_HOSTS = 16, SAMPLES = 15000, LAST_BYTE_OF_DESTINATION = 19 };
static const double SAMPLE_S = 4e-3, UNIT_S = 0.25e-3, MEDIAN_DELAY_S = 1.25e-3;

typedef struct Packet {
  struct Packet *next;
  double due_s;
  long size;
  char bytes[];
} Packet;

// The packets on their way from one host to another. They arrive in the order in which they were sent.
typedef struct {
  Packet *first, *last;
} Queue;

// One-way delays in units of UNIT_S, by sender, receiver and time.
static unsigned char recording[MOST_HOSTS][MOST_HOSTS][SAMPLES];
static int hosts, devices[MOST_HOSTS];
static pid_t commands[MOST_HOSTS];
static double harshness, origin_s;
static char **command;
static pthread_barrier_t all_started;

static double now_s(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

static void require(int holds, const char *what) {
  if (holds) return;
  perror(what);
  exit(2);
}

static double delay_s(int from, int to, double at_s) {
  if (harshness == 0) return 0;
  double recorded_s = recording[from][to][(long)((at_s - origin_s) / SAMPLE_S) % SAMPLES] * UNIT_S;
  return recorded_s > MEDIAN_DELAY_S ? MEDIAN_DELAY_S + (recorded_s - MEDIAN_DELAY_S) * harshness : recorded_s;
}

// With fewer cores than hosts, all hosts share all cores. Otherwise a run would be slower for choosing two that share one.
static void take_share_of_cores(int host) {
  cpu_set_t all, own = {0};
  sched_getaffinity(0, sizeof all, &all);
  int count = CPU_COUNT(&all), nth = 0;
  for (int core = 0; core < CPU_SETSIZE; core++) {
    if (!CPU_ISSET(core, &all)) continue;
    if (count < hosts || nth * hosts / count == host) CPU_SET(core, &own);
    nth++;
  }
  sched_setaffinity(0, sizeof own, &own);
}

// Moves the calling thread into new namespaces, and starts the command there.
static void start_host(int host) {
  char text[200];
  struct ifreq device = {.ifr_name = "cloud", .ifr_flags = IFF_TUN | IFF_NO_PI};
  take_share_of_cores(host);
  require(!unshare(CLONE_NEWNET | CLONE_NEWUTS), "unshare");
  require(!sethostname(text, sprintf(text, "host%02d", host)), "sethostname");
  devices[host] = open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC);
  require(devices[host] >= 0 && !ioctl(devices[host], TUNSETIFF, &device), "/dev/net/tun");
  sprintf(text,
          "ip link set lo up && ip address add 198.18.0.%d/24 dev cloud && "
          "ip link set cloud mtu 60000 txqueuelen 10000 up",
          host + 1);
  require(!system(text), "ip");
  if ((commands[host] = fork())) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  sprintf(text, "%d", host);
  setenv("MACHINE", text, 1);
  sprintf(text, "198.18.0.%d", host + 1);
  setenv("ADDRESS", text, 1);
  require(!execvp(*command, command), *command);
}

static void take_sent_packets(int host, Queue *queues) {
  char bytes[1 << 16];
  for (long size; (size = read(devices[host], bytes, sizeof bytes)) > 0;) {
    unsigned to = (unsigned char)bytes[LAST_BYTE_OF_DESTINATION] - 1;
    int is_ipv4 = bytes[0] >> 4 == 4;
    if (!is_ipv4 || to >= (unsigned)hosts) continue;
    Packet *packet = malloc(sizeof *packet + size);
    *packet = (Packet){NULL, now_s() + delay_s(host, to, now_s()), size};
    memcpy(packet->bytes, bytes, size);
    *(queues[to].first ? &queues[to].last->next : &queues[to].first) = packet;
    queues[to].last = packet;
  }
}

// Returns the time until the next packet is due.
static double deliver_due_packets(Queue *queues) {
  double clock_s = now_s(), wait_s = 0.5;
  for (int to = 0; to < hosts; to++) {
    Packet *packet;
    while ((packet = queues[to].first) && packet->due_s <= clock_s) {
      (void)!write(devices[to], packet->bytes, packet->size);
      queues[to].first = packet->next;
      free(packet);
    }
    if (packet && packet->due_s - clock_s < wait_s) wait_s = packet->due_s - clock_s;
  }
  return wait_s;
}

static void *forward_packets(void *number) {
  int host = (long)number;
  Queue queues[MOST_HOSTS] = {0};
  start_host(host);
  setpriority(PRIO_PROCESS, gettid(), -20);
  prctl(PR_SET_TIMERSLACK, 1000);
  pthread_barrier_wait(&all_started);
  for (;;) {
    take_sent_packets(host, queues);
    struct timespec wait = {0, deliver_due_packets(queues) * 1e9};
    ppoll(&(struct pollfd){devices[host], POLLIN}, 1, &wait, NULL);
  }
}

int main(int argc, char **argv) {
  if (argc < 6 || (hosts = atoi(argv[1])) < 1 || hosts > MOST_HOSTS) {
    fputs("usage: network HOSTS HARSHNESS START_S RECORDING COMMAND..., with 1 to 16 hosts\n", stderr);
    return 2;
  }
  harshness = atof(argv[2]);
  origin_s = now_s() - atof(argv[3]);
  FILE *file = fopen(argv[4], "rbe");
  require(file && fread(recording, sizeof recording, 1, file), argv[4]);
  command = argv + 5;
  pthread_barrier_init(&all_started, NULL, hosts + 1);
  for (long host = 0; host < hosts; host++) pthread_create(&(pthread_t){0}, NULL, forward_packets, (void *)host);
  pthread_barrier_wait(&all_started);
  int has_failed = 0;
  for (int host = 0, status; host < hosts; host++) {
    waitpid(commands[host], &status, 0);
    has_failed |= status != 0;
  }
  return has_failed;
}
