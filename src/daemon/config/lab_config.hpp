// A configuration's [lab] section. Only plantaind-lab acts on it, and plantaind refuses it.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>

namespace plantain {

// The restart promise needs what a restarted router sent and what its neighbours held.
enum class AdvertTracing : std::uint8_t { kNone, kStored, kStoredAndSent };

// Test facilities. The defaults switch them all off.
struct LabConfig {
  std::filesystem::path conditions_file;  // Link delay, loss, cuts and carrier.
  std::filesystem::path trace_dir;
  AdvertTracing trace_adverts = AdvertTracing::kStoredAndSent;
  bool trail_rule = true;  // Only a legacy router can go without.
  std::chrono::seconds clock_offset{};

  bool operator==(const LabConfig&) const = default;
};

}  // namespace plantain
