#include "daemon/status/sflow_agent.hpp"

#include <spdlog/spdlog.h>

#include <random>

#include "core/forward/ip_packet.hpp"
#include "core/forward/packet_sampler.hpp"
#include "daemon/process/step_thread.hpp"
#include "runtime/base/socket_address.hpp"
#include "runtime/udp/udp_socket.hpp"

namespace plantain {
namespace {

constexpr std::size_t kSampledBytes = 128;
constexpr std::size_t kLargestExport = 1232;  // It fits IPv6's least MTU.
constexpr std::size_t kSamplesPerDatagram = (kLargestExport - 40) / (64 + kSampledBytes);
constexpr std::size_t kMostSamplesWaiting = 4096;
constexpr Duration kGatheringTime = 10ms;

// The rest are sFlow's own numbers.
constexpr std::uint32_t kWholeRouter = 2U << 24 | 1;  // The first physical entity.
constexpr std::uint32_t kNoInterface = 0x3fffffff;
constexpr std::uint32_t kDiscarded = 1U << 30;

std::uint32_t if_index(PortNumber port) { return port == PortNumber::kNone ? kPortSlots : raw(port); }

std::uint32_t discard_code(PacketDrop drop) {
  switch (drop) {
    case PacketDrop::kNoRoute:
      return 0;
    case PacketDrop::kTooBig:
      return 4;
    case PacketDrop::kQueueFull:
      return 259;
    default:
      return 256;
  }
}

template <typename... Word>
void append_xdr(Bytes& out, Word... words) {
  append(out, htonl(static_cast<std::uint32_t>(words))...);
}

// The host's own address towards `to`. A connected socket would lose a datagram for each ICMP error.
IpAddress source_towards(const Endpoint& to) {
  const UdpSocket socket(Endpoint{{to.address.family}});
  const SocketAddress address = to_socket_address(to);
  checked(::connect(socket.descriptor(), &address.any, sizeof address), "cannot reach the sFlow collector");
  return socket.local_endpoint().address;
}

}  // namespace

struct SampleQueue final : PacketSampler {
  struct Entry {
    Bytes header;
    std::size_t size = 0;
    std::uint32_t input = 0;
    std::uint32_t output = 0;
    std::uint32_t pool = 0;
  };

  explicit SampleQueue(std::uint32_t rate) : one_in(rate) {}

  std::uint32_t draw_gap() override {
    thread_local std::minstd_rand chance(std::random_device{}());
    return std::uniform_int_distribution<std::uint32_t>(1, 2 * one_in - 1)(chance);
  }

  void take(const SampledPacket& sample) override {
    const std::uint32_t seen = pool += sample.gap;
    if (entries.waiting() >= kMostSamplesWaiting) return void(++drops);
    const ByteView header = sample.packet.first(std::min(sample.packet.size(), kSampledBytes));
    entries.put({{header.begin(), header.end()},
                 sample.packet.size(),
                 sample.is_taken_back ? kNoInterface : if_index(sample.in_port),
                 sample.drop != PacketDrop::kNone ? kDiscarded | discard_code(sample.drop)
                                                  : if_index(sample.out_port),
                 seen});
  }

  const std::uint32_t one_in;
  std::atomic<std::uint32_t> pool = 0;
  std::atomic<std::uint32_t> drops = 0;
  Mailbox<Entry> entries;
};

class SflowAgent::Exporter {
 public:
  Exporter(const SflowConfig& sflow, const RouterConfig& config)
      : queue(std::make_shared<SampleQueue>(sflow.one_in)),
        collector_(sflow.collector),
        self_(config.router.id),
        agent_(config.listen.address) {}

  const std::shared_ptr<SampleQueue> queue;

 private:
  StepThread::Rest step() {
    const std::vector<SampleQueue::Entry> entries = queue->entries.take_all();
    if (entries.empty()) return {kNever, queue->entries.descriptor()};
    if (is_wildcard(agent_)) agent_ = source_towards(collector_);
    for (std::size_t first = 0; first < entries.size(); first += kSamplesPerDatagram)
      send(std::span(entries).subspan(first, std::min(kSamplesPerDatagram, entries.size() - first)));
    return {Instant::clock::now() + kGatheringTime};
  }

  void send(std::span<const SampleQueue::Entry> entries) {
    Bytes out;
    out.reserve(kLargestExport);
    append_xdr(out, 5, agent_.family == IpFamily::kV4 ? 1 : 2);
    append_bytes(out, ByteView(agent_.bytes).first(agent_.bits() / 8));
    append_xdr(out, raw(self_), ++datagrams_, (Instant::clock::now() - started_) / 1ms, entries.size());
    for (const auto& [header, size, input, output, pool] : entries) {
      const std::size_t padded = (header.size() + 3) / 4 * 4;
      // A flow sample, and its one record: the start of an IPv4 or IPv6 packet.
      append_xdr(out, 1, 56 + padded, ++samples_, kWholeRouter, queue->one_in, pool, queue->drops.load(),
                 input, output, 1);
      append_xdr(out, 1, 16 + padded, !header.empty() && is_ipv4(header) ? 11 : 12, size, 0, header.size());
      append_bytes(out, header);
      out.resize(out.size() + padded - header.size());
    }
    const int error = socket_.send(collector_, out);
    if (error != 0 && std::exchange(last_error_, error) != error)
      spdlog::warn("cannot send to the sFlow collector: {}", std::system_category().message(error));
  }

  const Endpoint collector_;
  const RouterId self_;
  const Instant started_ = Instant::clock::now();
  IpAddress agent_;
  UdpSocket socket_{Endpoint{{collector_.address.family}}};
  std::uint32_t datagrams_ = 0;
  std::uint32_t samples_ = 0;
  int last_error_ = 0;
  StepThread thread_{"sflow", {.nice = 5}, [this] { return step(); }};
};

SflowAgent::SflowAgent(DataPlane& data) : data_(data) {}
SflowAgent::~SflowAgent() = default;

void SflowAgent::configure(const RouterConfig& config) {
  if (config_ == config.sflow) return;
  config_ = config.sflow;
  exporter_.reset();
  try {
    if (config_) exporter_ = std::make_unique<Exporter>(*config_, config);
  } catch (const std::system_error& error) {
    spdlog::error("sFlow is off until the next reload: {}", error.what());
    config_.reset();
  }
  data_.set_sampler(exporter_ ? exporter_->queue : nullptr);
}

}  // namespace plantain
