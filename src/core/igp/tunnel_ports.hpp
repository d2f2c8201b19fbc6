// One router's ports, as its tunnels come and go (rules I3 to I5). A tunnel gets a number, is introduced to
// its far end, serves as a port, and is drained before it goes. The caller passes the datagrams and the time.
#pragma once

#include <functional>
#include <utility>

#include "core/igp/introduction.hpp"
#include "core/igp/port_numbers.hpp"
#include "core/igp/tunnel_set.hpp"
#include "core/linkstate/settings.hpp"

namespace plantain {

// With where it leaves this host.
struct LocalTunnel {
  Tunnel tunnel;
  IpAddress address;
  std::string interface;

  bool operator==(const LocalTunnel&) const = default;
};

struct TunnelPort : LocalTunnel {
  struct FarEnd {
    IpAddress address;
    PortNumber port{};

    bool operator==(const FarEnd&) const = default;
  };

  // `common` has what all ports share, the neighbour's UDP port included. Null until the far end has
  // answered.
  std::optional<PortSettings> settings(PortSettings common) const;
  bool operator==(const TunnelPort&) const = default;

  PortNumber number{};
  std::optional<FarEnd> far_end;
  bool is_leaving = false;
};

class TunnelPorts {
 public:
  static constexpr Duration kAskInterval = 500ms;
  // For the tunnels that replace one to come up, and for every router to move its traffic to them.
  static constexpr Duration kLeavingTime = 2s;

  struct Outgoing {
    Introduction introduction;
    std::string interface;
  };

  TunnelPorts(RouterId self, PortNumbers numbers, std::function<std::uint64_t()> draw_nonce);

  // The most needed first. This router is the first end of each.
  void want(std::vector<LocalTunnel> tunnels, Instant now);
  void hear(const Introduction& heard, Instant now);
  // Call it after those two, and a few times a second. Returns what is to be sent.
  std::vector<Outgoing> advance(Instant now);

  // Whether the next three may have changed since the last call.
  bool take_news() { return std::exchange(has_news_, false); }
  // In order of number.
  std::vector<TunnelPort> ports() const;
  std::size_t without_number() const { return unnumbered_.size(); }
  const PortNumbers& numbers() const { return numbers_; }

 private:
  struct Entry {
    TunnelPort port;
    std::uint64_t nonce = 0;
    Instant ask_at = kNever;  // Never, while it has no question.
    Instant gone_at = kNever;
    std::size_t next_host = 0;  // To ask, in the far subnet.
  };

  void give_numbers(Instant now);
  void begin_asking(Entry& entry, Instant now);
  Entry* addressed_by(const Introduction& heard);
  void send(const TunnelPort& port, const IpAddress& to, bool is_answer, std::uint64_t nonce);

  RouterId self_;
  PortNumbers numbers_;
  std::function<std::uint64_t()> draw_nonce_;
  std::map<TunnelKey, Entry> entries_;
  std::vector<LocalTunnel> unnumbered_;
  std::vector<Outgoing> outgoing_;
  bool has_news_ = false;
};

}  // namespace plantain
