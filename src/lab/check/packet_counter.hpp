// Counts packets: in all, over time, and by the reason for a drop or a downgrade.
#pragma once

#include "lab/check/judge.hpp"

namespace plantain {

class PacketCounter {
 public:
  explicit PacketCounter(const Evidence& evidence);

  void see(const Packet& packet);
  void add_to(Report& report) const;

  std::uint64_t path_id_bytes() const { return path_id_bytes_; }

 private:
  void count_journey(const Packet& packet);
  void count_starved(const Packet& packet);
  void count_loss(const Packet& packet, DeliveryBin& bin);
  // Returns whether the network was stable.
  bool count_reason(std::map<std::string_view, ReasonCount>& counts, std::string_view reason,
                    const Packet& packet, Duration at) const;

  const Evidence& evidence_;
  Duration bin_width_;
  PacketCounts counts_;
  CapacityUse capacity_;
  std::uint64_t path_id_bytes_ = 0;
  std::uint64_t detours_at_rest_ = 0;
  std::vector<DeliveryBin> bins_;
  std::map<std::string_view, ReasonCount> drops_;
  std::map<std::string_view, ReasonCount> downgrades_;
};

}  // namespace plantain
