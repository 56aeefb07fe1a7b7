// Preloaded into a process, this adds an offset to its wall clock. The offset is a count of nanoseconds
// in the file that has the library's own name with ".offset" appended, and may change at any time.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

enum { SECOND = 1000000000 };

static const volatile int64_t *offset;
static int (*true_clock)(clockid_t, struct timespec *);

static int shifted_clock(clockid_t id, struct timespec *now) {
	int status = true_clock(id, now);
	if (status == 0 && (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE)) {
		int64_t nanoseconds = now->tv_sec * (int64_t)SECOND + now->tv_nsec + *offset;
		*now = (struct timespec){nanoseconds / SECOND, nanoseconds % SECOND};
	}
	return status;
}

// PostgreSQL reads the wall clock by these two.

int gettimeofday(struct timeval *now, void *zone) {
	struct timespec t;
	int status = shifted_clock(CLOCK_REALTIME, &t);
	*now = (struct timeval){t.tv_sec, t.tv_nsec / 1000};
	return status;
}

time_t time(time_t *also) {
	struct timespec t;
	shifted_clock(CLOCK_REALTIME, &t);
	return also ? *also = t.tv_sec : t.tv_sec;
}

// Go does without the C library, and looks its clock up in the kernel's vDSO. This returns a copy
// whose symbols lead back to the original's code, except for that clock.
static uintptr_t redirect(const ElfW(Ehdr) *vdso) {
	size_t size = vdso->e_shoff + vdso->e_shnum * sizeof(ElfW(Shdr));
	char *copy = memcpy(malloc(size), vdso, size);
	ElfW(Shdr) *sections = (ElfW(Shdr) *)(copy + vdso->e_shoff);
	for (ElfW(Shdr) *table = sections; table < sections + vdso->e_shnum; table++) {
		if (table->sh_type != SHT_DYNSYM)
			continue;
		const char *names = copy + sections[table->sh_link].sh_offset;
		ElfW(Sym) *symbols = (ElfW(Sym) *)(copy + table->sh_offset);
		for (ElfW(Sym) *s = symbols; s < symbols + table->sh_size / sizeof *s; s++) {
			uintptr_t code = strstr(names + s->st_name, "clock_gettime") ? (uintptr_t)shifted_clock : (uintptr_t)vdso + s->st_value;
			s->st_value = code - (uintptr_t)copy;
		}
	}
	return (uintptr_t)copy;
}

__attribute__((constructor)) static void load(int count, char **arguments, char **environment) {
	Dl_info self;
	char path[PATH_MAX];
	dladdr(&offset, &self);
	snprintf(path, sizeof path, "%s.offset", self.dli_fname);
	int file = open(path, O_RDONLY);
	if ((offset = mmap(NULL, sizeof *offset, PROT_READ, MAP_SHARED, file, 0)) == MAP_FAILED) {
		perror(path);
		_exit(1);
	}
	close(file);
	true_clock = clock_gettime;

	char **end = environment;
	while (*end != NULL)
		end++;
	for (ElfW(auxv_t) *entry = (ElfW(auxv_t) *)(end + 1); entry->a_type != AT_NULL; entry++)
		if (entry->a_type == AT_SYSINFO_EHDR)
			entry->a_un.a_val = redirect((const ElfW(Ehdr) *)entry->a_un.a_val);
}
