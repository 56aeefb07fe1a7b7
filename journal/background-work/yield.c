// A client on one processor asks a node on another, which asks one of 8 backends there, beside a process that never sleeps.
// usage: yield NODE_POLICY NODE_SLICE_US BACKEND_SLICE_US HOG_SLICE_US (-1: no hog) HOG_NICE
#define _GNU_SOURCE
#include <math.h>
#include <poll.h>
#include <sched.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
enum { BACKENDS = 8, REQUESTS = 6000, GAP_US = 500 };
static double clock_us(clockid_t id) { struct timespec t; clock_gettime(id, &t); return t.tv_sec * 1e6 + t.tv_nsec / 1e3; }
static double now(void) { return clock_us(CLOCK_MONOTONIC); }
static void work(double us) { for (double end = clock_us(CLOCK_THREAD_CPUTIME_ID) + us; clock_us(CLOCK_THREAD_CPUTIME_ID) < end;); }
static void pin(int core) { cpu_set_t s; CPU_ZERO(&s); CPU_SET(core, &s); sched_setaffinity(0, sizeof s, &s); }
static pid_t spawn(int policy, int slice) {
  pid_t pid = fork();
  if (pid) return pid;
  struct { uint32_t size, policy; uint64_t flags; int32_t nice; uint32_t priority; uint64_t runtime, deadline, period; } a = {48, policy, 0, 0, 0, slice * 1000ull};
  prctl(PR_SET_PDEATHSIG, SIGKILL); setsid(); pin(2); syscall(SYS_sched_setattr, 0, &a, 0);
  return 0;
}
static int compare(const void *a, const void *b) { return *(double *)a < *(double *)b ? -1 : 1; }
int main(int argc, char **argv) {
  int link[2], pairs[BACKENDS][2]; double sent, took[REQUESTS]; pid_t hog = 0, node;
  socketpair(AF_UNIX, SOCK_SEQPACKET, 0, link);
  for (int i = 0; i < BACKENDS; i++) {
    socketpair(AF_UNIX, SOCK_SEQPACKET, 0, pairs[i]);
    if (!spawn(SCHED_BATCH, atoi(argv[3]))) for (;;) { read(pairs[i][1], &sent, 8); work(160); write(pairs[i][1], &sent, 8); }
  }
  if (!(node = spawn(atoi(argv[1]), atoi(argv[2])))) {
    struct pollfd p[BACKENDS + 1] = {[BACKENDS] = {link[1], POLLIN}};
    for (int i = 0; i < BACKENDS; i++) p[i] = (struct pollfd){pairs[i][0], POLLIN};
    for (;;) { poll(p, BACKENDS + 1, -1);
      for (int i = 0; i <= BACKENDS; i++) while (p[i].revents && recv(p[i].fd, &sent, 8, MSG_DONTWAIT) == 8) { work(45); write(i < BACKENDS ? link[1] : pairs[rand() % BACKENDS][0], &sent, 8); } }
  }
  if (atoi(argv[4]) >= 0 && !(hog = spawn(SCHED_BATCH, atoi(argv[4])))) { FILE *f = fopen("/proc/self/autogroup", "w"); fputs(argv[5], f); fclose(f); for (;;); }
  pin(1); usleep(50000);
  double began = now(), due = began;
  for (int asked = 0, done = 0; done < REQUESTS;) {
    if (asked < REQUESTS && now() > due && asked - done < 100) { write(link[0], &due, 8); asked++; due -= GAP_US * log(1 - drand48()); }
    if (recv(link[0], &sent, 8, MSG_DONTWAIT) == 8) took[done++] = now() - sent;
  }
  struct rusage h = {0}, n; double all = now() - began, sum = 0;
  if (hog) { kill(hog, SIGKILL); wait4(hog, 0, 0, &h); }
  kill(node, SIGKILL); wait4(node, 0, 0, &n);
  qsort(took, REQUESTS, 8, compare);
  for (int i = 0; i < REQUESTS; i++) sum += took[i];
  printf("mean %.0f median %.0f p90 %.0f p99 %.0f hog %.0f%% node switches %ld\n", sum / REQUESTS, took[REQUESTS / 2], took[REQUESTS * 9 / 10], took[REQUESTS * 99 / 100], (h.ru_utime.tv_sec * 1e6 + h.ru_utime.tv_usec) / all * 100, n.ru_nvcsw + n.ru_nivcsw);
}
