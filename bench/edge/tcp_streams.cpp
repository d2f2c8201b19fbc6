#include <fcntl.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/sendfile.h>

#include <atomic>
#include <thread>

#include "edge/traffic.hpp"

namespace plantain {
namespace {

struct StreamEnd {
  FileDescriptor socket;
  std::uint64_t offset = 0;  // In the noise.
};

// A thread on each of the host's cores calls serve(end) whenever one of its share is ready.
template <typename Serve>
void start_threads(std::vector<std::jthread>& threads, const Host& host, std::vector<StreamEnd>& ends,
                   short event, Serve serve) {
  const std::size_t step = host.cores.size();
  for (std::size_t first = 0; first < std::min(step, ends.size()); ++first) {
    threads.emplace_back([=, &host, &ends](const std::stop_token& stop) mutable {
      host.pin_thread(first);
      std::vector<pollfd> share;
      for (std::size_t i = first; i < ends.size(); i += step) {
        ::fcntl(ends[i].socket.get(), F_SETFL, O_NONBLOCK);
        share.push_back({ends[i].socket.get(), event});
      }
      while (!stop.stop_requested()) {
        ::poll(share.data(), share.size(), 10);
        for (std::size_t i = 0; i < share.size(); ++i) {
          if (share[i].revents != 0) serve(ends[first + i * step]);
        }
      }
    });
  }
}

std::uint64_t retransmissions(const std::vector<StreamEnd>& senders) {
  std::uint64_t total = 0;
  for (const StreamEnd& sender : senders) {
    tcp_info info{};
    socklen_t size = sizeof info;
    checked(::getsockopt(sender.socket.get(), SOL_TCP, TCP_INFO, &info, &size), "TCP_INFO");
    total += info.tcpi_total_retrans;
  }
  return total;
}

}  // namespace

nlohmann::json run_tcp_streams(const Hosts& hosts, unsigned streams, const std::string& congestion,
                               Duration time) {
  // Sent from a file, so that the client copies nothing.
  const FileDescriptor file(checked(::memfd_create("noise", MFD_CLOEXEC), "memfd_create"));
  for (int copy = 0; copy < 2; ++copy)
    checked(::write(file.get(), noise_at(0, kNoisePeriod).data(), kNoisePeriod), "write");

  const FileDescriptor listener = hosts.open_server(SOCK_STREAM);
  checked(::listen(listener.get(), 1), "listen");
  std::vector<StreamEnd> senders;
  std::vector<StreamEnd> receivers;
  for (unsigned stream = 0; stream < streams; ++stream) {
    FileDescriptor socket = hosts.client.open_socket(SOCK_STREAM);
    checked(::setsockopt(socket.get(), SOL_TCP, TCP_CONGESTION, congestion.data(), congestion.size()),
            congestion);
    hosts.connect(socket, listener);
    senders.push_back({std::move(socket), stream});
    receivers.push_back(
        {FileDescriptor(checked(::accept(listener.get(), nullptr, nullptr), "accept")), stream});
  }

  std::atomic<std::uint64_t> bytes = 0;
  std::atomic<std::uint64_t> corrupt = 0;
  std::vector<std::jthread> threads;
  start_threads(threads, hosts.server, receivers, POLLIN,
                [&, buffer = Bytes(128 << 10)](StreamEnd& end) mutable {
                  const ssize_t size = ::read(end.socket.get(), buffer.data(), buffer.size());
                  if (size <= 0) return;
                  if (std::memcmp(buffer.data(), noise_at(end.offset, size).data(), size) != 0) ++corrupt;
                  end.offset += size;
                  bytes += size;
                });
  start_threads(threads, hosts.client, senders, POLLOUT, [&](StreamEnd& end) {
    auto from = static_cast<off_t>(end.offset % kNoisePeriod);
    end.offset += std::max<ssize_t>(::sendfile(end.socket.get(), file.get(), &from, kNoisePeriod), 0);
  });

  std::this_thread::sleep_for(kWarmUp);
  const std::uint64_t before = bytes;
  const Instant start = Instant::clock::now();
  std::this_thread::sleep_for(time);
  const double gbit_s = 8.0 * (bytes - before) / ((Instant::clock::now() - start) / 1.0ns);
  threads.clear();
  return {{"gbit_s", gbit_s}, {"retransmissions", retransmissions(senders)}, {"corrupt", corrupt.load()}};
}

}  // namespace plantain
