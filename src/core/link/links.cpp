#include "core/link/links.hpp"

namespace plantain {
namespace {

// Later than a worker on a crowded host is by design.
constexpr Duration kOwnStall = 12ms;

std::vector<SendingLane> lanes_to_send_on(const LinkContext& context, const LinkSession& session) {
  const LinkSettings& settings = context.settings;
  const AgreedLanes agreed = session.lanes;
  std::vector<SendingLane> lanes;
  for (unsigned index = 0; index < agreed.count; ++index) {
    if (settings.owns(agreed.first + index)) lanes.push_back({agreed.first + index, index, agreed.count});
  }
  PLANTAIN_INVARIANT(lanes.empty() == (agreed.count == 0));
  if (!lanes.empty()) return lanes;
  // Both ends begin at the same lane, so that acknowledgements can ride on returning data.
  unsigned lane = (raw(context.self) + raw(session.neighbor)) % kLanes;
  while (!settings.owns(lane)) lane = (lane + 1) % kLanes;
  return {{lane, settings.worker, settings.workers}};
}

}  // namespace

Links::Links(const LinkSettings& settings, LinkShell& shell, CounterSet<DatagramDrop>& drops,
             Counter& incomplete, Counter& malformed)
    : context_{settings, shell}, drops_(drops), incomplete_(incomplete), malformed_(malformed) {}

void Links::install(RouterId self, const PortTable& ports) {
  context_.self = self;
  by_port_.resize(std::max(by_port_.size(), ports.size()));
  last_epochs_.resize(by_port_.size());
  for (std::size_t port = 1; port < by_port_.size(); ++port) {
    install_port(port, port < ports.size() ? ports[port] : LinkTerms{});
  }
}

void Links::install_port(std::size_t port, const LinkTerms& terms) {
  auto& lanes = by_port_[port];
  if (!lanes.empty() && (!terms.session || terms.session->epoch != lanes.front()->session().epoch)) {
    for (DataLink* lane : lanes) lane->retire();
    lanes.clear();
  }
  for (DataLink* lane : lanes) lane->set_terms(terms);
  if (terms.session && terms.session->epoch > last_epochs_[port]) {
    last_epochs_[port] = terms.session->epoch;
    std::atomic<LaneStats*>* place = &stats_[port];
    for (const SendingLane lane : lanes_to_send_on(context_, *terms.session)) {
      if (*place == nullptr) *place = &stats_store_.emplace_back();
      LaneStats& stats = **place;
      lanes.push_back(links_.emplace_back(std::make_unique<DataLink>(context_, terms, stats, lane)).get());
      place = &stats.next;
    }
  }
  next_routers_[port] = !lanes.empty() && terms.can_send ? terms.session->neighbor : RouterId::kNone;
}

void Links::note_new_routes(absl::FunctionRef<bool(PortNumber)> is_avoided) {
  for (const auto& lanes : by_port_) {
    const bool avoids = !lanes.empty() && is_avoided(lanes.front()->session().port);
    for (DataLink* lane : lanes) lane->note_new_routes(avoids);
  }
}

void Links::add_stats_to(LinkStats& total, PortNumber port) const {
  for (const LaneStats* lane = stats_[raw(port)]; lane != nullptr; lane = lane->next) total.add(*lane);
}

// A lane that none sends on is always the first one's, or two would number their reports on it alike.
DataLink* Links::find(const DatagramHeader& header) const {
  const auto find_in = [&](const auto& links) {
    DataLink* found = nullptr;
    for (const auto& link : links) {
      const LinkSession& session = link->session();
      if (session.local_session != header.to_session || session.port != header.to_port) continue;
      if (found == nullptr || link->lane() == lane_in(header.kind)) found = std::to_address(link);
    }
    return found;
  };
  DataLink* const present = find_in(lanes_of(header.to_port));
  return present != nullptr ? present : find_in(links_);
}

DataLink::Admission Links::admit(ByteView datagram, bool is_detoured, bool may_be_data) {
  const auto judge = [&]() -> DataLink::Admission {
    const std::optional<DatagramHeader> header = read_header(datagram);
    if (!header) return {DatagramDrop::kMalformed};
    if (header->version != kWireVersion) return {DatagramDrop::kWrongVersion};
    if (header->kind == DatagramKind::kPulse) return {};  // This host cannot steer them, so its links poll.
    const bool carries_data = is_data(header->kind) && may_be_data;
    if (!carries_data && !is_report(header->kind)) return {DatagramDrop::kMalformed};
    DataLink* link = find(*header);
    if (link == nullptr) return {DatagramDrop::kUnknownSession};
    const bool is_ours = context_.settings.owns(lane_in(header->kind));
    if (carries_data)
      return is_ours ? link->admit_data(*header, datagram) : DataLink::Admission{DatagramDrop::kWrongWorker};
    return {link->receive_report(*header, datagram, is_detoured)};
  };
  const DataLink::Admission admission = judge();
  if (admission.drop != DatagramDrop::kNone) drops_[admission.drop].add();
  return admission;
}

Instant Links::advance() {
  const bool was_stalled = due_ != kNever && context_.now > due_ + kOwnStall;
  due_ = kNever;
  std::erase_if(links_, [&](const std::unique_ptr<DataLink>& link) {
    if (was_stalled) link->excuse_silence();
    const Instant due = link->advance();
    incomplete_.add(link->take_incomplete());
    if (link->is_finished()) return true;
    due_ = std::min(due_, std::max(due, context_.now));
    return false;
  });
  return due_;
}

}  // namespace plantain
