#include "core/igp/tunnel_ports.hpp"

#include "common/base/invariant.hpp"
#include "core/igp/link_addresses.hpp"

namespace plantain {
namespace {

constexpr std::size_t kMostAskedAtOnce = 32;

TunnelKey key_of(const LocalTunnel& local) {
  const auto& [near, far] = local.tunnel.ends;
  return {near.address, far.address, far.router};
}

}  // namespace

std::optional<PortSettings> TunnelPort::settings(PortSettings common) const {
  if (!far_end) return std::nullopt;
  common.number = number;
  common.neighbor_address.address = far_end->address;
  common.neighbor_port = far_end->port;
  common.neighbor_id = tunnel.ends[1].router;
  common.cost = tunnel.ends[0].cost;
  common.drained = is_leaving;
  common.outlet.address = address;
  common.risk_groups = tunnel.links;
  common.stock_routers = tunnel.stock_routers;
  return common;
}

TunnelPorts::TunnelPorts(RouterId self, PortNumbers numbers, std::function<std::uint64_t()> draw_nonce)
    : self_(self), numbers_(std::move(numbers)), draw_nonce_(std::move(draw_nonce)) {}

void TunnelPorts::want(std::vector<LocalTunnel> tunnels, Instant now) {
  has_news_ = true;
  unnumbered_.clear();
  for (auto& [key, entry] : entries_) entry.port.is_leaving = true;
  for (LocalTunnel& local : tunnels) {
    PLANTAIN_INVARIANT(local.tunnel.ends[0].router == self_);
    if (const auto known = entries_.find(key_of(local)); known != entries_.end()) {
      static_cast<LocalTunnel&>(known->second.port) = std::move(local);
      known->second.port.is_leaving = false;
    } else {
      unnumbered_.push_back(std::move(local));
    }
  }
  for (auto& [key, entry] : entries_)
    entry.gone_at = entry.port.is_leaving ? std::min(entry.gone_at, now + kLeavingTime) : kNever;
}

void TunnelPorts::give_numbers(Instant now) {
  std::erase_if(unnumbered_, [&](const LocalTunnel& local) {
    const PortNumber number = numbers_.take(key_of(local), now);
    if (number == PortNumber::kNone) return false;
    begin_asking(entries_[key_of(local)] = {{local, number}}, now);
    has_news_ = true;
    return true;
  });
}

void TunnelPorts::begin_asking(Entry& entry, Instant now) {
  if (entry.ask_at == kNever) entry.nonce = draw_nonce_();
  entry.ask_at = now;
}

TunnelPorts::Entry* TunnelPorts::addressed_by(const Introduction& heard) {
  for (auto& [key, entry] : entries_) {
    if (key.neighbor == heard.sender && entry.port.address == heard.to && key.far.contains(heard.from))
      return &entry;
  }
  return nullptr;
}

// A question may be a recording, so all that it can do is make this end ask too.
void TunnelPorts::hear(const Introduction& heard, Instant now) {
  Entry* const entry = heard.receiver == self_ ? addressed_by(heard) : nullptr;
  if (entry == nullptr) return;
  const TunnelPort::FarEnd stated{heard.from, heard.port};
  if (!heard.is_answer) {
    send(entry->port, heard.from, true, heard.nonce);
    if (entry->port.far_end == stated) return;
    begin_asking(*entry, now);
    const std::vector<IpAddress> hosts = hosts_in(entry->port.tunnel.ends[1].address);
    entry->next_host = std::ranges::find(hosts, heard.from) - hosts.begin();
  } else if (entry->ask_at != kNever && heard.nonce == entry->nonce) {
    entry->ask_at = kNever;
    has_news_ |= std::exchange(entry->port.far_end, stated) != stated;
  }
}

void TunnelPorts::send(const TunnelPort& port, const IpAddress& to, bool is_answer, std::uint64_t nonce) {
  outgoing_.push_back(
      {{is_answer, port.number, self_, port.tunnel.ends[1].router, port.address, to, nonce}, port.interface});
}

std::vector<TunnelPorts::Outgoing> TunnelPorts::advance(Instant now) {
  has_news_ |= 0 != std::erase_if(entries_, [&](const auto& each) {
                 if (now >= each.second.gone_at) numbers_.release(each.second.port.number, now);
                 return now >= each.second.gone_at;
               });
  give_numbers(now);
  for (auto& [key, entry] : entries_) {
    if (now < entry.ask_at) continue;
    entry.ask_at = now + kAskInterval;
    const std::vector<IpAddress> hosts = hosts_in(key.far);
    for (std::size_t count = 0; count < std::min(hosts.size(), kMostAskedAtOnce); ++count) {
      const IpAddress& address = hosts[entry.next_host++ % hosts.size()];
      if (address != entry.port.address) send(entry.port, address, false, entry.nonce);
    }
  }
  return std::exchange(outgoing_, {});
}

std::vector<TunnelPort> TunnelPorts::ports() const {
  std::vector<TunnelPort> all;
  all.reserve(entries_.size());
  for (const auto& [key, entry] : entries_) all.push_back(entry.port);
  std::ranges::sort(all, {}, &TunnelPort::number);
  PLANTAIN_INVARIANT(std::ranges::adjacent_find(all, {}, &TunnelPort::number) == all.end());
  return all;
}

}  // namespace plantain
