#include "core/link/links.hpp"

namespace plantain {
namespace {

// Later than a worker on a crowded host is by design.
constexpr Duration kOwnStall = 12ms;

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
  DataLink*& link = by_port_[port];
  if (link != nullptr && (!terms.session || terms.session->epoch != link->session().epoch)) {
    std::exchange(link, nullptr)->retire();
  }
  if (link != nullptr) {
    link->set_terms(terms);
  } else if (terms.session && terms.session->epoch > last_epochs_[port]) {
    last_epochs_[port] = terms.session->epoch;
    if (figures_[port] == nullptr) figures_[port] = &figures_store_.emplace_back();
    link = links_.emplace_back(std::make_unique<DataLink>(context_, terms, *figures_[port])).get();
  }
  next_routers_[port] = link != nullptr && terms.can_send ? terms.session->neighbor : RouterId::kNone;
}

void Links::note_new_routes(absl::FunctionRef<bool(PortNumber)> is_avoided) {
  for (DataLink* link : by_port_) {
    if (link != nullptr) link->note_new_routes(is_avoided(link->session().port));
  }
}

DataLink* Links::find(const DatagramHeader& header) const {
  const auto is_named = [&](const DataLink* link) {
    return link->session().local_session == header.to_session && link->session().port == header.to_port;
  };
  if (DataLink* link = at(header.to_port); link != nullptr && is_named(link)) return link;
  for (const auto& link : links_) {
    if (is_named(link.get())) return link.get();
  }
  return nullptr;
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
