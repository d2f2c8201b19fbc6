#include "runtime/fib/own_exits.hpp"

#include <absl/container/btree_map.h>

#include <set>

#include "common/base/time.hpp"
#include "runtime/netlink/netlink_request.hpp"
#include "runtime/tun/tap_frame.hpp"

namespace plantain {
namespace {

using namespace netlink;

class KnownExits {
 public:
  bool has(const IpAddress& source) {
    const Instant now = Instant::clock::now();
    for (const std::uint8_t length : lengths_[source.family == IpFamily::kV6]) {
      const auto known = routes_.find({source.masked(length), length});
      if (known == routes_.end()) continue;
      if (now < known->second) return true;
      routes_.erase(known);
      if (ask(source, now)) return true;
    }
    if (now >= period_end_) {
      period_end_ = now + kPeriod;
      questions_left_ = kQuestionsPerPeriod;
    } else if (source == last_refused_ || questions_left_ == 0) {
      return false;
    }
    --questions_left_;
    return ask(source, now);
  }

 private:
  static constexpr Duration kMemory = 1s;
  // Forged sources then take about a tenth of a worker's time, and keep out no prefix that is in use.
  static constexpr Duration kPeriod = 10ms;
  static constexpr unsigned kQuestionsPerPeriod = 200;
  static constexpr std::size_t kMostRoutes = 100'000;

  // The rules pass over the device's routes for a packet that is not captured, and then try `default`.
  bool ask(const IpAddress& source, Instant now) {
    Request request = route_request(source, std::nullopt);
    static_cast<rtmsg*>(nlmsg_data(nlmsg_hdr(request.message())))->rtm_flags =
        RTM_F_FIB_MATCH | (source.family == IpFamily::kV4 ? RTM_F_LOOKUP_TABLE : 0);
    require(nl_send_auto(socket_.get(), request.message()));
    std::optional<std::uint8_t> length;
    receive(*socket_, [&](const nlmsghdr& message) {
      const auto& header = header_of<rtmsg>(message);
      const Attributes attributes(message, sizeof header);
      if (header.rtm_type == RTN_UNICAST && attributes.word(RTA_TABLE) != RT_TABLE_DEFAULT &&
          router_named_by(gateway_in(attributes, source.family)) == RouterId::kNone)
        length = header.rtm_dst_len;
    });
    last_refused_ = length ? IpAddress{} : source;
    if (!length) return false;
    if (routes_.size() >= kMostRoutes) routes_.clear();
    routes_[{source.masked(*length), *length}] = now + kMemory;
    lengths_[source.family == IpFamily::kV6].insert(*length);
    return true;
  }

  const std::shared_ptr<nl_sock> socket_ = open_socket();
  absl::btree_map<IpPrefix, Instant> routes_;  // Until when each is believed.
  std::array<std::set<std::uint8_t>, 2> lengths_;
  IpAddress last_refused_;
  Instant period_end_{};
  unsigned questions_left_ = 0;
};

}  // namespace

bool host_has_own_exit(const IpAddress& source) try {
  thread_local KnownExits known;
  return known.has(source);
} catch (const std::exception&) {
  return false;  // For want of memory or descriptors.
}

}  // namespace plantain
