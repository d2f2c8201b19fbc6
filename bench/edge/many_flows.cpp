// The client writes frames to its device, and the server reads them from a ring for each of the egress's
// cores. So the routers pay for no customer's socket.
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <sys/mman.h>

#include "edge/window.hpp"

namespace plantain {
namespace {

// The addresses that edge_line.py gives the devices. The server's own traffic has another.
constexpr std::array<std::uint8_t, ETH_HLEN> kToIngress{2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 2, 8, 0};
constexpr std::uint8_t kLastByteOfSink = 3;

template <typename Value>
void set_packet_option(const FileDescriptor& socket, int name, const Value& value) {
  checked(::setsockopt(socket.get(), SOL_PACKET, name, &value, sizeof value), "setsockopt");
}

void bind_to(const FileDescriptor& socket, const char* device, std::uint16_t protocol) {
  const sockaddr_ll link{AF_PACKET, htons(protocol), static_cast<int>(::if_nametoindex(device))};
  checked(::bind(socket.get(), reinterpret_cast<const sockaddr*>(&link), sizeof link), device);
}

class Sink {
 public:
  Sink(const Host& server, bool is_by_flow) : socket_(server.open_socket(SOCK_RAW, AF_PACKET)) {
    set_packet_option(socket_, PACKET_VERSION, int{TPACKET_V3});
    set_packet_option(socket_, PACKET_RX_RING, tpacket_req3{kBlockSize, kBlocks, kBlockSize, kBlocks, 1});
    void* const ring = ::mmap(nullptr, std::size_t{kBlocks} * kBlockSize, PROT_READ | PROT_WRITE,
                              MAP_SHARED | MAP_POPULATE, socket_.get(), 0);
    checked(ring == MAP_FAILED ? -1 : 0, "mmap");
    ring_ = static_cast<std::uint8_t*>(ring);
    bind_to(socket_, "west", ETH_P_IP);
    set_packet_option(socket_, PACKET_FANOUT,
                      1 | (is_by_flow ? PACKET_FANOUT_HASH : PACKET_FANOUT_CPU) << 16);
  }

  std::size_t receive(Window& window) {
    for (std::size_t count = 0;; next_ = (next_ + 1) % kBlocks) {
      std::uint8_t* at = ring_ + next_ * kBlockSize;
      tpacket_hdr_v1& block = reinterpret_cast<tpacket_block_desc*>(at)->hdr.bh1;
      if ((std::atomic_ref(block.block_status).load() & TP_STATUS_USER) == 0) return count;
      at += block.offset_to_first_pkt;
      for (unsigned i = 0; i < block.num_pkts; ++i) {
        const auto header = load<tpacket3_hdr>(at);
        for (int ahead = 512; ahead < 1024; ahead += 64) __builtin_prefetch(at + ahead);
        if (at[header.tp_mac + ETH_ALEN - 1] == kLastByteOfSink) {
          window.check({at + header.tp_net, header.tp_len - ETH_HLEN});
          ++count;
        }
        at += header.tp_next_offset;
      }
      std::atomic_ref(block.block_status).store(TP_STATUS_KERNEL);
    }
  }

 private:
  static constexpr unsigned kBlocks = 256;
  static constexpr unsigned kBlockSize = 32 << 10;

  FileDescriptor socket_;
  std::uint8_t* ring_ = nullptr;  // It lasts as long as the program.
  std::size_t next_ = 0;
};

class Source {
 public:
  Source(const Host& client, std::size_t first_flow, std::size_t flows)
      : socket_(client.open_socket(SOCK_RAW, AF_PACKET)), first_flow_(first_flow), flows_(flows) {
    bind_to(socket_, "east", 0);
    set_packet_option(socket_, PACKET_QDISC_BYPASS, 1);
    set_option(socket_, SOL_SOCKET, SO_SNDBUFFORCE, 64 << 20);
  }

  std::size_t send(const Window& window) {
    constexpr std::size_t kBatch = 32;
    std::array<std::array<std::uint8_t, 1536>, kBatch> frames;
    std::array<iovec, kBatch> parts;
    std::array<mmsghdr, kBatch> messages{};
    for (std::size_t i = 0; i < kBatch; ++i, ++count_) {
      store(frames[i].data(), kToIngress);
      const FlowName flow{0, 1, static_cast<std::uint16_t>(first_flow_ + count_ % flows_)};
      parts[i] = {frames[i].data(), ETH_HLEN + window.write(&frames[i][ETH_HLEN], flow, 1 + count_ / flows_)};
      messages[i].msg_hdr = {.msg_iov = &parts[i], .msg_iovlen = 1};
    }
    return std::max(::sendmmsg(socket_.get(), messages.data(), kBatch, 0), 0);
  }

 private:
  FileDescriptor socket_;
  std::size_t first_flow_;
  std::size_t flows_;
  std::size_t count_ = 0;
};

}  // namespace

nlohmann::json run_many_flows(const Hosts& hosts, const WindowJob& job, Duration time) {
  Host both = hosts.client;
  both.cores.insert(both.cores.end(), hosts.server.cores.begin(), hosts.server.cores.end());
  const std::size_t flows = FlowName::kOfEachPair / both.cores.size();
  Window window(job);
  std::vector<Window::Turn> turns;
  for (std::size_t i = 0; i < both.cores.size(); ++i) {
    const auto sink = std::make_shared<Sink>(hosts.server, job.sinks_by_flow);
    const auto source = std::make_shared<Source>(hosts.client, i * flows, flows);
    turns.push_back(
        {[&, sink] { return sink->receive(window); }, [&, source] { return source->send(window); }});
  }
  return window.run(both, turns, time);
}

}  // namespace plantain
