// Preloaded into plantaind by close_calls.py. Logs each data datagram as a socket hands it over.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#define REAL(function) ((__typeof__(function)*)dlsym(RTLD_NEXT, #function))

enum { kLogBytes = 16 << 20, kStockLimit = 212992, kFirstDataKind = 16 };

struct Read {
  uint16_t port, socket;
  uint32_t times_all_empty;
  int64_t arrival_ns;  // 0 unless the router merges several sockets.
  uint8_t envelope[16];
};

static struct Read* next_read;
static _Thread_local uint32_t times_all_empty;
static _Thread_local bool just_read_data;

__attribute__((constructor)) static void open_log(void) {
  char name[4096];
  snprintf(name, sizeof name, "%s/%d.reads", getenv("READS"), getpid());
  const int file = open(name, O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  if (file < 0 || ftruncate(file, kLogBytes) != 0) abort();
  next_read = mmap(NULL, kLogBytes, PROT_WRITE, MAP_SHARED, file, 0);
}

static int64_t arrival_of(struct msghdr* header) {
  for (struct cmsghdr* part = CMSG_FIRSTHDR(header); part; part = CMSG_NXTHDR(header, part)) {
    const struct timespec* time = (const void*)CMSG_DATA(part);
    if (part->cmsg_level == SOL_SOCKET && part->cmsg_type == SCM_TIMESTAMPNS)
      return time->tv_sec * 1000000000 + time->tv_nsec;
  }
  return 0;
}

int recvmmsg(int socket, struct mmsghdr* messages, unsigned most, int flags, struct timespec* timeout) {
  const int count = REAL(recvmmsg)(socket, messages, most, flags, timeout);
  for (int i = 0; i < count; ++i) {
    const uint8_t* bytes = messages[i].msg_hdr.msg_iov->iov_base;
    if (bytes[0] != 1 || bytes[1] < kFirstDataKind) continue;
    struct sockaddr_in own;
    getsockname(socket, &own, &(socklen_t){sizeof own});
    struct Read* read = __atomic_fetch_add(&next_read, sizeof *read, __ATOMIC_RELAXED);
    *read = (struct Read){ntohs(own.sin_port), socket, times_all_empty, arrival_of(&messages[i].msg_hdr)};
    memcpy(read->envelope, bytes, sizeof read->envelope);
    just_read_data = true;
  }
  return count;
}

// What is read after all sockets were empty reached them later, whatever its stamp says.
int epoll_wait(int poller, struct epoll_event* events, int most, int timeout) {
  const int count = REAL(epoll_wait)(poller, events, most, timeout);
  times_all_empty += just_read_data && count == 0;
  just_read_data = false;
  return count;
}

int setsockopt(int socket, int level, int name, const void* value, socklen_t size) {
  const bool capped = getenv("STOCK") && level == SOL_SOCKET && (name == SO_RCVBUF || name == SO_RCVBUFFORCE);
  return REAL(setsockopt)(socket, level, name, capped ? &(int){kStockLimit} : value, size);
}
