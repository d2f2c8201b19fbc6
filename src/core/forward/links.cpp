#include "core/forward/links.hpp"

namespace plantain {
namespace {

bool has_sound_prefix(ByteView body) {
  if (body.size() < sizeof(SegmentPrefix)) return false;
  const auto prefix = load<SegmentPrefix>(body.data());
  return prefix.continued == 0 ||
         (prefix.continued <= body.size() - sizeof prefix && prefix.offset >= sizeof(RecordHeader) &&
          std::size_t{prefix.offset} + prefix.continued <= kMaxRecordSize && prefix.back != 0);
}

}  // namespace

Links::Links(const ForwarderSettings& settings, ForwarderShell& shell, ForwardCounters& counters)
    : settings_(settings),
      shell_(shell),
      counters_(counters),
      reassembler_(settings.reassembly_slots, counters.packet_drops[PacketDrop::kIncomplete]) {}

void Links::install(RouterId self, const PortTable& ports) {
  // Starting from the id spreads neighbours that have one worker each over this router's several.
  const unsigned lane = (raw(self) + settings_.worker) % kLanes;
  links_.resize(std::max(links_.size(), ports.size()));
  waiting_.reserve(links_.size());
  const ForwardingPort absent;
  for (std::size_t port = 1; port < links_.size(); ++port) {
    const ForwardingPort& entry = port < ports.size() ? ports[port] : absent;
    install_session(port, lane, entry.session);
    next_routers_[port] = entry.session && entry.can_send ? entry.session->neighbor : RouterId::kNone;
  }
}

void Links::install_session(std::size_t port, unsigned lane,
                            const std::shared_ptr<const LinkSession>& session) {
  std::unique_ptr<Link>& link = links_[port];
  if (session && (!link || link->epoch != session->epoch)) {
    arrivals_[port].restart(session->epoch);
    link.reset(new Link{.bundler = Bundler(shell_, lane, settings_.burst_bytes, session->datagram_capacity),
                        .epoch = session->epoch,
                        .gate = LinkGate(arrivals_[port])});
  }
  if (!link || link->session == session) return;
  link->session = session;
  if (!session) return;
  link->bundler.use_session(*session);
  link->gate.use_session(*session);
}

DatagramDrop Links::admit(ByteView datagram) {
  if (datagram.size() < kHeaderSize + kTagSize) return DatagramDrop::kMalformed;
  const auto header = load<DatagramHeader>(datagram.data());
  if (header.version != kWireVersion) return DatagramDrop::kWrongVersion;
  const unsigned lane = lane_of(header);
  if (lane >= kLanes || !has_sound_prefix(body_of(datagram))) return DatagramDrop::kMalformed;
  if (settings_.workers > 1 && lane % settings_.workers != settings_.worker)
    return DatagramDrop::kWrongWorker;

  Link* link = raw(header.to_port) < links_.size() ? links_[raw(header.to_port)].get() : nullptr;
  if (link == nullptr || !link->session || link->session->local_session != header.to_session) {
    return DatagramDrop::kUnknownSession;
  }
  return link->gate.admit(header, lane, datagram);
}

void Links::flush() {
  for (Link* link : waiting_) {
    link->is_waiting = false;
    link->bundler.flush();
  }
  waiting_.clear();
}

void Links::limit_segment_size(PortNumber port, std::size_t size) {
  if (raw(port) < links_.size() && links_[raw(port)]) links_[raw(port)]->bundler.limit_segment_size(size);
}

}  // namespace plantain
