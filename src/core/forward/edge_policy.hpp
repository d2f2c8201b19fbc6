// What the customers' side of a router is told, beyond the prefixes that it advertises.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "core/forward/forwarding_table.hpp"
#include "core/forward/ip_packet.hpp"
#include "core/forward/packet_sizes.hpp"
#include "core/forward/prefix_cover.hpp"
#include "core/forward/recent_deliveries.hpp"

namespace plantain {

enum class SourceCheck : std::uint8_t { kFeasible, kOff };

class EdgePolicy {
 public:
  struct Settings {
    std::vector<IpPrefix> extra_sources;  // Admitted, though not advertised.
    std::vector<IpAddress> icmp_sources;  // The first of each IP version is used.
    SourceCheck source_check = SourceCheck::kFeasible;

    bool operator==(const Settings&) const = default;
  };

  // What is known of the host behind the device.
  struct Host {
    bool is_border = false;  // It names packets' egresses, and is handed whatever names it (rule T12).
    PrefixCover addresses;   // Known only while it takes its own packets back.
    bool needs_guard =
        false;  // It does so only for the router's sake, and no other's packet may pass for one.
    bool (*has_own_exit)(const IpAddress&) = nullptr;  // A border's. Any thread may ask.
    std::shared_ptr<PacketSizes> sizes = std::make_shared<PacketSizes>();
  };

  EdgePolicy(Settings settings, std::shared_ptr<RecentDeliveries> deliveries);
  EdgePolicy(Settings settings, std::shared_ptr<RecentDeliveries> deliveries, Host host);

  bool is_border() const { return host_.is_border; }
  bool has_own_exit(const IpAddress& source) const {
    return host_.has_own_exit != nullptr && host_.has_own_exit(source);
  }
  bool is_from_host(ByteView packet) const { return host_.addresses.contains(source_of(packet)); }
  bool poses_as_host(ByteView packet) const {
    return host_.needs_guard && is_ipv4(packet) && is_from_host(packet);
  }
  bool has_extra_sources() const { return source_check_ == SourceCheck::kOff || !extra_sources_.empty(); }
  bool is_extra_source(const IpAddress& source) const {
    return source_check_ == SourceCheck::kOff || extra_sources_.contains(source);
  }
  std::optional<IpAddress> icmp_source(IpFamily family) const;
  // Any thread may say whether the host discards what comes from one. Returns what was last said.
  bool set_icmp_source_refused(IpFamily family, bool is_refused) const {
    return is_icmp_source_refused_[family == IpFamily::kV6].exchange(is_refused);
  }
  // The packet's own destination if no address will do, since the way back accepts that one.
  IpAddress icmp_source_for(ByteView packet) const;
  PacketSizes& sizes() const { return *host_.sizes; }
  RecentDeliveries& deliveries() const { return *deliveries_; }

 private:
  SourceCheck source_check_;
  PrefixCover extra_sources_;
  Host host_;
  std::vector<IpAddress> icmp_sources_;
  mutable std::array<std::atomic<bool>, 2> is_icmp_source_refused_{};
  std::shared_ptr<RecentDeliveries> deliveries_;
};

// Feasible paths (RFC 3704): any prefix of the router's own will do, whoever has a longer one.
bool admits_source(const ForwardingTable& table, const IpAddress& source);

}  // namespace plantain
