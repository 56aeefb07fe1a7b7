// Times six hops between two processes, beside a third that never sleeps. Run it on one processor:
//   taskset -c 1 setsid -w ./hops SLICE_US NICE CLASS THIRD_CLASS [one-session]
// A slice of 0 is the default, and -1 leaves the third out. The classes are 0 (normal), 3 (batch) and 5 (idle).
#define _GNU_SOURCE
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static double now(void) {
	struct timespec t;
	clock_gettime(CLOCK_MONOTONIC, &t);
	return t.tv_sec * 1e6 + t.tv_nsec / 1e3;
}

static void spin(double us) {
	for (double end = now() + us; now() < end;);
}

static void schedule(int class, long slice_us) {
	struct { uint32_t size, policy; uint64_t flags; int32_t nice; uint32_t priority; uint64_t runtime, deadline, period; }
		attr = {.size = sizeof attr, .policy = class, .runtime = slice_us * 1000};
	if (syscall(SYS_sched_setattr, 0, &attr, 0)) perror("sched_setattr");
}

static int compare(const void *a, const void *b) { return *(double *)a > *(double *)b ? 1 : -1; }

int main(int argc, char **argv) {
	int there[2], back[2], own_sessions = argc < 6, n = 0;
	static double took[2000];
	char byte = 0;
	pipe(there), pipe(back), schedule(atoi(argv[3]), 0);
	int third = fork();
	if (!third) {
		if (atol(argv[1]) < 0) pause();
		schedule(atoi(argv[4]), atol(argv[1]));
		if (own_sessions) {
			setsid();
			FILE *group = fopen("/proc/self/autogroup", "w");
			fputs(argv[2], group), fclose(group);
		}
		for (;;) spin(40), getppid();
	}
	int echo = fork();
	if (!echo) {
		if (own_sessions) setsid();
		for (;;) read(there[0], &byte, 1), spin(60), write(back[1], &byte, 1);
	}
	for (double due = now(), end = due + 2e6; due < end; took[n++] = now() - due) {
		due += 1500;
		clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){due / 1e6, (long)due % 1000000 * 1000}, 0);
		for (int i = 0; i < 3; i++) spin(40), write(there[1], &byte, 1), read(back[0], &byte, 1);
	}
	qsort(took, n, sizeof *took, compare);
	printf("p50 %.0f, p90 %.0f, p99 %.0f us\n", took[n / 2], took[n * 9 / 10], took[n * 99 / 100]);
	kill(third, SIGKILL), kill(echo, SIGKILL);
}
