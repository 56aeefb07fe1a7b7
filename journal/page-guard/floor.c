// floor READERS RECEIVERS MODE WORK_NS: the least that a stopped read costs.
// MODE has letters: s for SYNC_WAKE_UP, y to yield after each reply, j to find and read the page, p to poll first, w to spin,
// D to keep each receiver to its own share of the processors,
// k to yield a few times before a sleep, and with that P to stay on one processor meanwhile. It writes a file "data" of 256 MB.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { PAGE = 8192, PAGES = 32768, ROUNDS = 2 };
static int listener, file, readers, receivers, work;
static const char *mode;

static double now(void) {
	struct timespec t;
	clock_gettime(CLOCK_MONOTONIC, &t);
	return t.tv_sec * 1e9 + t.tv_nsec;
}

static void *receive(void *unused) {
	static __thread char page[PAGE];
	int dirs[64] = {0}, pinned = 0; static int taking; cpu_set_t all; sched_getaffinity(0, sizeof all, &all);
	if (strchr(mode, 'D')) {
		static int started;
		int own = __sync_fetch_and_add(&started, 1), n = 0;
		cpu_set_t share = all;
		for (int cpu = 0; cpu < CPU_SETSIZE; cpu++)
			if (CPU_ISSET(cpu, &all) && n++ % receivers != own) CPU_CLR(cpu, &share);
		sched_setaffinity(0, sizeof share, &share);
	}
	for (;;) {
		struct seccomp_notif call = {0};
		struct pollfd p = {listener, POLLIN};
		if (strchr(mode, 'p')) poll(&p, 1, -1);
		if (strchr(mode, 'k')) {
			int tries = 0;
			while (poll(&p, 1, 0) == 0 && tries++ < 3) sched_yield();
			if (tries > 3) {
				if (pinned) sched_setaffinity(0, sizeof all, &all), pinned = 0;
				poll(&p, 1, -1);
			}
			if (__sync_lock_test_and_set(&taking, 1)) continue;
			if (poll(&p, 1, 0) == 0) { __sync_lock_release(&taking); continue; }
			int failed = ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call);
			__sync_lock_release(&taking);
			if (failed) continue;
			if (!pinned && strchr(mode, 'P')) {
				cpu_set_t here;
				CPU_ZERO(&here); CPU_SET(sched_getcpu(), &here);
				sched_setaffinity(0, sizeof here, &here), pinned = 1;
			}
			goto got;
		}
		if (strchr(mode, 'w')) while (poll(&p, 1, 0) == 0) {}
		if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call)) continue;
		got:
		if (strchr(mode, 'j')) {
			char name[32];
			struct stat s;
			int *dir = &dirs[call.pid % 64];
			if (!*dir) sprintf(name, "/proc/%d/fd", call.pid), *dir = open(name, O_PATH);
			fstatat(*dir, "3", &s, 0);
			pread(file, page, PAGE, call.data.args[3]);
		}
		struct seccomp_notif_resp reply = {.id = call.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
		ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &reply);
		if (strchr(mode, 'y')) sched_yield();
	}
	return unused;
}

static pthread_barrier_t filtered;
static void *receiver(void *unused) { return pthread_barrier_wait(&filtered), receive(unused); }

int main(int argc, char **argv) {
	readers = atoi(argv[1]), receivers = atoi(argv[2]), mode = argv[3], work = atoi(argv[4]);
	static char page[PAGE];
	file = open("data", O_RDWR | O_CREAT, 0600);
	for (int i = lseek(file, 0, SEEK_END) / PAGE; i < PAGES; i++) write(file, page, PAGE);
	pthread_barrier_init(&filtered, 0, receivers + 1);
	for (pthread_t i = 0, t; i < receivers; i++) pthread_create(&t, 0, receiver, 0);
	if (receivers) {
		struct sock_filter code[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_pread64, 0, 1),
			BPF_STMT(BPF_RET, SECCOMP_RET_USER_NOTIF), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
		prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
		listener = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_SPEC_ALLOW, &(struct sock_fprog){4, code});
		if (strchr(mode, 's')) ioctl(listener, SECCOMP_IOW(4, __u64), 1);
	}
	pthread_barrier_wait(&filtered);
	double began = now();
	for (int r = 0; r < readers; r++) {
		if (fork()) continue;
		for (long i = 0; i < PAGES * ROUNDS; i++) {
			pread(file, page, PAGE, (i + r * 5000) % PAGES * PAGE);
			for (double until = now() + work; now() < until;) {}
		}
		_exit(0);
	}
	while (wait(0) > 0) {}
	struct rusage own, others;
	getrusage(RUSAGE_SELF, &own), getrusage(RUSAGE_CHILDREN, &others);
	double calls = (double)PAGES * ROUNDS * readers;
	printf("readers=%d receivers=%d mode=%s: %.1f us a page for each reader, %.2f switches\n", readers, receivers, mode,
		(now() - began) / 1e3 / PAGES / ROUNDS, (own.ru_nvcsw + own.ru_nivcsw + others.ru_nvcsw + others.ru_nivcsw) / calls);
}
