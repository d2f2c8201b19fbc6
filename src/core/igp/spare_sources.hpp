// Finds out which tunnels may send from spare addresses, so that stock routers that hash only addresses
// spread them too (rule I10). A filter or a reverse path check may refuse those, at any time.
#pragma once

#include "core/igp/tunnel_ports.hpp"

namespace plantain {

// Of IPv4 addresses, as numbers.
struct AddressRun {
  std::uint32_t first = 0;
  std::uint32_t count = 0;

  bool operator==(const AddressRun&) const = default;
};

// The longest run in the block that holds no marker, up to one address for each strand. Of several, the last.
AddressRun spare_addresses(const IpPrefix& markers, const IgpMap& map);

class SourceProbes {
 public:
  static constexpr Duration kInterval = 250ms;
  static constexpr unsigned kAnswersNeeded = 8;  // In a row.
  static constexpr unsigned kMostUnanswered = 4;

  struct Probe : TunnelPorts::Outgoing {
    IpAddress source;
  };

  explicit SourceProbes(std::function<std::uint64_t()> draw_nonce) : draw_nonce_(std::move(draw_nonce)) {}

  void follow(std::span<const TunnelPort> ports);
  void hear(const Introduction& heard);
  // Returns what is to be sent.
  std::vector<Probe> advance(AddressRun spare, Instant now);

  // Whether the next one may have changed since the last call.
  bool take_news() { return std::exchange(has_news_, false); }
  std::set<PortNumber> passing() const;

 private:
  struct Entry {
    TunnelPorts::Outgoing question;
    std::uint64_t answered = 0;  // A nonce. Each question has the next.
    unsigned in_a_row = 0;
    bool passes = false;
    Instant ask_at{};
  };

  std::function<std::uint64_t()> draw_nonce_;
  std::map<PortNumber, Entry> entries_;
  bool has_news_ = false;
};

}  // namespace plantain
