/* Preloaded into a node, to play a failing disk. $FAULT names a file of 128 bytes, which may change while
 * the node runs. It holds two strings of 64 bytes: the kind of call that fails with EIO, and a part of the
 * paths on which it does. */
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static const struct { char call[64], part[64]; } *fault;

__attribute__((constructor)) static void begin(void) {
    fault = mmap(0, sizeof *fault, PROT_READ, MAP_SHARED, open(getenv("FAULT"), O_RDONLY), 0);
}

static int fails(const char *call, int file, const char *path) {
    char link[64], target[4096] = {0};
    if (!fault || strcmp(call, fault->call)) return 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (!path || !*path) path = readlink(link, target, sizeof target - 1) > 0 ? target : "";
    return strstr(path, fault->part) && (errno = EIO);
}

/* The kind "sector" fails only the reads that touch one byte of the file. */
static int is_bad_sector(long at, long len) {
    return fault && !strcmp(fault->call, "sector") && at <= 100000 && 100000 < at + len;
}

/* Each of these takes at most five integers or pointers, in registers. */
#define FAIL(name, call, file, path, failure) \
    long failing_##name(long, long, long, long, long) __asm__(#name); \
    long failing_##name(long a, long b, long c, long d, long e) { \
        static long (*real)(long, long, long, long, long); \
        if (!real) real = dlsym(RTLD_NEXT, #name); \
        return fails(call, file, (const char *)(path)) ? failure : real(a, b, c, d, e); \
    }

FAIL(open64, "open", -1, a, -1)
FAIL(statx, "stat", a, b, -1)
FAIL(stat64, "stat", -1, a, -1)
FAIL(opendir, "list", -1, a, 0)
FAIL(read, "read", a, 0, -1)
FAIL(pread64, is_bad_sector(d, c) ? "sector" : "read", a, 0, -1)
FAIL(write, "write", a, 0, -1)
FAIL(pwrite64, "write", a, 0, -1)
FAIL(ftruncate64, "truncate", a, 0, -1)
FAIL(fsync, "sync", a, 0, -1)
FAIL(fdatasync, "sync", a, 0, -1)
FAIL(rename, "rename", -1, a, -1)
FAIL(unlink, "remove", -1, a, -1)
