/* Preloaded into one node, whose time service corrects its clock by slewing, as adjtimex does: all its clocks then run fast.
 * $SLEW names a file of two int64: the nanoseconds that the wall clock is behind at first, and the true
 * CLOCK_MONOTONIC at which the correction begins, or 0. It gains a twelfth, which is chrony's default.
 * The core calls the vDSO without libc, so this redirects the process's own copy of that. x86-64 only. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>

static volatile int64_t *set;
static int (*real_receive)(int, struct mmsghdr *, unsigned, int, struct timespec *);
static long (*real_call)(long, ...);

static int64_t nanos(const struct timespec *time) { return time->tv_sec * 1000000000LL + time->tv_nsec; }

static struct timespec plus(const struct timespec *time, int64_t more) {
    int64_t sum = nanos(time) + more;
    return (struct timespec){sum / 1000000000, sum % 1000000000};
}

static int64_t gained(void) {
    struct timespec now;
    real_call(SYS_clock_gettime, CLOCK_MONOTONIC, &now);
    int64_t gain = set[1] && nanos(&now) > set[1] ? (nanos(&now) - set[1]) / 12 : 0;
    return gain < set[0] ? gain : set[0];
}

static int slewed(clockid_t clock, struct timespec *time) {
    int result = real_call(SYS_clock_gettime, clock, time);
    if (result) return result;
    if (clock == CLOCK_MONOTONIC || clock == CLOCK_BOOTTIME) *time = plus(time, gained());
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) *time = plus(time, gained() - set[0]);
    return 0;
}

__attribute__((constructor)) static void begin(void) {
    real_receive = dlsym(RTLD_NEXT, "recvmmsg");
    real_call = dlsym(RTLD_NEXT, "syscall");
    set = mmap(0, 16, PROT_READ, MAP_SHARED, open(getenv("SLEW"), O_RDONLY), 0);
    void *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime"), *to = slewed;
    if (mprotect((void *)getauxval(AT_SYSINFO_EHDR), 8192, PROT_READ | PROT_WRITE | PROT_EXEC)) perror("slew.c"), exit(1);
    unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};
    memcpy(jump + 2, &to, 8);
    memcpy(entry, jump, sizeof jump);
}

/* The kernel's stamps on packets go by the same clock... */
int recvmmsg(int socket, struct mmsghdr *all, unsigned count, int flags, struct timespec *timeout) {
    int got = real_receive(socket, all, count, flags, timeout);
    for (int i = 0; i < got; i++)
        for (struct cmsghdr *it = CMSG_FIRSTHDR(&all[i].msg_hdr); it; it = CMSG_NXTHDR(&all[i].msg_hdr, it))
            if (it->cmsg_level == SOL_SOCKET && it->cmsg_type == SCM_TIMESTAMPNS)
                *(struct timespec *)CMSG_DATA(it) = plus((struct timespec *)CMSG_DATA(it), gained() - set[0]);
    return got;
}

/* ...and so do the deadlines of waits. */
long syscall(long number, long a, long b, long c, long d, long e, long f) {
    struct timespec deadline;
    if (number == SYS_futex && d && (b & ~FUTEX_PRIVATE_FLAG) == FUTEX_WAIT_BITSET)
        deadline = plus((struct timespec *)d, -gained()), d = (long)&deadline;
    return real_call(number, a, b, c, d, e, f);
}
