// Preloaded into a node, this fails every write to a data folder as a disk quota would, while the folder has a file `quota`.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static int is_refused(int file) {
    char link[32], path[PATH_MAX + 16] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    char *folder = readlink(link, path, PATH_MAX) > 0 ? strstr(path, "/data/") : NULL;
    if (!folder) return 0;
    strcpy(folder, "/data/quota");
    if (access(path, F_OK)) return 0;
    errno = EDQUOT;
    return 1;
}

ssize_t write(int file, const void *bytes, size_t count) {
    __typeof__(write) *true_write = dlsym(RTLD_NEXT, "write");
    return is_refused(file) ? -1 : true_write(file, bytes, count);
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
    __typeof__(pwrite64) *true_pwrite = dlsym(RTLD_NEXT, "pwrite64");
    return is_refused(file) ? -1 : true_pwrite(file, bytes, count, offset);
}
