#include "daemon/igp/moved_prefixes.hpp"

#include <net/if.h>

#include "runtime/netlink/netlink_request.hpp"

namespace plantain {
namespace {

using namespace netlink;

constexpr Duration kLongestWork = 10ms;  // For look-ups, and again for a search.

// With these bits in each byte of its host part.
IpAddress address_in(const IpPrefix& prefix, std::uint8_t pattern) {
  IpAddress address{prefix.address.family};
  std::fill_n(address.bytes.begin(), address.bits() / 8, pattern);
  const IpAddress network = address.masked(prefix.length);
  for (std::size_t at = 0; at < address.bytes.size(); ++at)
    address.bytes[at] ^= network.bytes[at] ^ prefix.address.bytes[at];
  return address;
}

}  // namespace

// Its answers about interfaces are kept for one look.
class MovedPrefixes::Host {
 public:
  struct Way {
    int interface = 0;  // None if the packet is discarded.
    bool is_local = false;
    std::uint8_t length = 0;  // Of the route, with RTM_F_FIB_MATCH.
  };

  Host(unsigned device, const std::set<int>& backbone, const IpAddress& far) : device_(device), far_(far) {
    for (const int interface : backbone) serves_[interface] = false;
    serves_[static_cast<int>(device)] = false;
  }

  // Of a packet that comes out of the device.
  Way way_to(const IpAddress& address, unsigned flags = 0) const {
    Request request =
        route_request(address, address.family == far_.family ? std::optional(far_) : std::nullopt);
    static_cast<rtmsg*>(nlmsg_data(nlmsg_hdr(request.message())))->rtm_flags = flags;
    require(nla_put_u32(request.message(), RTA_IIF, device_));
    require(nl_send_auto(socket_.get(), request.message()));
    Way way;
    receive(*socket_, [&](const nlmsghdr& message) {
      const auto& header = header_of<rtmsg>(message);
      way = {static_cast<int>(Attributes(message, sizeof header).word(RTA_OIF)),
             header.rtm_type != RTN_UNICAST, header.rtm_dst_len};
    });
    return way;
  }

  bool serves(int interface) {
    if (!serves_.contains(interface)) {
      const std::optional<KernelInterface> found = kernel_interface(interface);
      serves_[interface] = found && found->has_carrier;
    }
    return serves_[interface];
  }

  bool serves(const KernelRoute& route) {
    if (route.object == 0)
      return std::ranges::any_of(route.next_hops, [this](const auto& hop) { return serves(hop.interface); });
    if (!objects_) objects_ = kernel_next_hop_objects();
    const NextHopObject& object = objects_->by_id[route.object];
    return serves(object.interface) || std::ranges::any_of(object.members, [this](std::uint32_t member) {
             return serves(objects_->by_id[member].interface);
           });
  }

 private:
  const unsigned device_;
  const IpAddress far_;
  const std::shared_ptr<nl_sock> socket_ = open_socket();
  std::map<int, bool> serves_;
  std::optional<NextHopObjects> objects_;
};

void MovedPrefixes::set(std::vector<IpPrefix> prefixes) {
  prefixes_ = std::move(prefixes);
  for (std::set<IpPrefix>* known : {&moved_, &doubtful_})
    std::erase_if(*known,
                  [this](const IpPrefix& prefix) { return !std::ranges::binary_search(prefixes_, prefix); });
}

void MovedPrefixes::look(const std::set<int>& backbone, const IpAddress& far) {
  const unsigned device = ::if_nametoindex(tun_.c_str());
  if (device == 0 || prefixes_.empty()) return;
  Host host(device, backbone, far);
  const Instant until = Instant::clock::now() + kLongestWork;
  for (std::size_t left = prefixes_.size(); left > 0 && Instant::clock::now() < until; --left)
    judge(prefixes_[next_++ % prefixes_.size()], host);
  if (!search_ && !doubtful_.empty()) search_ = {doubtful_};
  if (search_) search(host, Instant::clock::now() + kLongestWork);
}

// Two addresses are tried, since one may be the host's own, which outlives its circuit.
void MovedPrefixes::judge(const IpPrefix& prefix, Host& host) {
  bool is_served = false;
  bool is_sent_away = false;
  doubtful_.erase(prefix);
  for (const std::uint8_t pattern : {0x55, 0xaa}) {
    const IpAddress address = address_in(prefix, pattern);
    const Host::Way way = host.way_to(address);
    if (way.is_local) continue;
    if (way.interface == 0 || host.serves(way.interface)) {
      is_served = true;
    } else if (host.way_to(address, RTM_F_FIB_MATCH).length == prefix.length) {
      moved_.insert(prefix);
      return;
    } else {
      is_sent_away = true;
    }
  }
  if (is_sent_away && !is_served) {
    doubtful_.insert(prefix);
  } else {
    moved_.erase(prefix);
  }
}

void MovedPrefixes::search(Host& host, Instant until) {
  auto& [unserved, family, dump] = *search_;
  while (Instant::clock::now() < until) {
    if (!dump) dump.emplace(0, family, RouteDump::kLongestBatch);
    const RouteDump::Batch batch = dump->next();
    std::set<std::uint8_t> lengths;
    for (const IpPrefix& prefix : unserved) lengths.insert(prefix.length);
    for (const RouteMessage& entry : batch.entries) {
      for (const std::uint8_t length : lengths) {
        const IpPrefix round{entry.prefix.address.masked(length), length};
        if (length > entry.prefix.length || !unserved.contains(round) ||
            std::ranges::none_of(entry.routes, [&](const KernelRoute& route) { return host.serves(route); }))
          continue;
        unserved.erase(round);
        if (doubtful_.contains(round)) moved_.erase(round);
      }
    }
    if (!batch.is_last && !unserved.empty()) continue;
    dump.reset();
    if (std::exchange(family, IpFamily::kV6) == IpFamily::kV4) continue;
    std::ranges::set_intersection(unserved, doubtful_, std::inserter(moved_, moved_.end()));
    return search_.reset();
  }
}

}  // namespace plantain
