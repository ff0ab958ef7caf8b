// Reads that touch given 4 KiB pages of one file fail with EIO. The file $SECTORS says which.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static volatile long *bad; /* an inode, a count, and pages */
__attribute__((constructor)) static void begin(void) {
    bad = mmap(0, 4096, PROT_READ, MAP_SHARED, open(getenv("SECTORS"), O_RDONLY | O_CLOEXEC), 0);
}
ssize_t pread(int f, void *b, size_t n, off_t at) {
    struct stat s;
    if (bad[0] && !fstat(f, &s) && s.st_ino == bad[0])
        for (int i = 0; i < bad[1]; i++)
            if (at < (bad[2 + i] + 1) * 4096 && at + n > bad[2 + i] * 4096) return errno = EIO, -1;
    return syscall(SYS_pread64, f, b, n, at);
}
ssize_t pread64(int f, void *b, size_t n, off64_t at) { return pread(f, b, n, at); }
