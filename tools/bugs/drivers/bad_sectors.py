"""Bad sectors for a store of core_net.py: reads that touch given 4 KiB pages of one file fail with EIO."""

import os
import struct
import subprocess

SOURCE = r"""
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
"""


def prepare(net, store):
    """Call before the store starts."""
    library, store.sectors = net.folder / "sectors.so", store.folder / "sectors"
    if not library.exists():
        subprocess.run(["cc", "-w", "-shared", "-fPIC", "-o", library, "-xc", "-"], input=SOURCE, text=True, check=True)
    store.sectors.write_bytes(bytes(4096))
    store.env = {"LD_PRELOAD": str(library), "SECTORS": str(store.sectors)}
    return store


def spoil(store, path, pages):
    with open(path, "rb") as file:
        os.fdatasync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    with open(store.sectors, "r+b") as file:
        file.write(struct.pack(f"{2 + len(pages)}q", path.stat().st_ino, len(pages), *pages))
