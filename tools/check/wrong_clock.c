// Preloaded into a node, this moves its wall clock by the seconds in the file that WRONG_CLOCK names.
//
// The kernel's stamps on packets move too, as they would on a machine whose clock is wrong.
// A node measures its queue by them.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

static const volatile int64_t *offset;
static __typeof__(clock_gettime) *true_clock_gettime;
static __typeof__(recvmmsg) *true_recvmmsg;

__attribute__((constructor)) static void start(void) {
    int file = open(getenv("WRONG_CLOCK"), O_RDONLY);
    offset = mmap(NULL, sizeof *offset, PROT_READ, MAP_SHARED, file, 0);
    if (offset == MAP_FAILED) abort();
    close(file);
    true_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    true_recvmmsg = dlsym(RTLD_NEXT, "recvmmsg");
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = true_clock_gettime(clock, time);
    if (!failed && clock == CLOCK_REALTIME) time->tv_sec += *offset;
    return failed;
}

int recvmmsg(int socket, struct mmsghdr *packets, unsigned room, int flags, struct timespec *timeout) {
    int count = true_recvmmsg(socket, packets, room, flags, timeout);
    for (int index = 0; index < count; index++) {
        struct msghdr *packet = &packets[index].msg_hdr;
        for (struct cmsghdr *part = CMSG_FIRSTHDR(packet); part; part = CMSG_NXTHDR(packet, part)) {
            if (part->cmsg_level == SOL_SOCKET && part->cmsg_type == SCM_TIMESTAMPNS) {
                ((struct timespec *)CMSG_DATA(part))->tv_sec += *offset;
            }
        }
    }
    return count;
}
