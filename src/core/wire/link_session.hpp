// What two neighbours agreed in their handshake. Immutable, so forwarding threads may share it.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <cstring>
#include <memory>
#include <mutex>
#include <vector>

#include "common/base/ids.hpp"
#include "common/base/ip.hpp"
#include "common/base/time.hpp"
#include "core/wire/authenticator.hpp"
#include "core/wire/capabilities.hpp"
#include "core/wire/datagram.hpp"
#include "core/wire/lanes.hpp"
#include "core/wire/traffic_class.hpp"

namespace plantain {

class LinkBacklog;
class LinkRates;
class LossMeter;

struct NumberedKey {
  KeyId id{};
  SessionKey key{};
  bool encrypts = false;  // Then its id is that of a generation (rule S9), and not of a shared key.

  ~NumberedKey() { ::explicit_bzero(key.data(), key.size()); }
  bool operator==(const NumberedKey&) const = default;
};

struct LinkSession {
  // Unique within the process. A key roll makes a new LinkSession with the same epoch; counters and
  // replay windows start afresh when, and only when, the epoch changes.
  std::uint64_t epoch = 0;

  PortNumber port{};
  RouterId neighbor{};
  PortNumber neighbor_port{};
  Endpoint neighbor_address;  // Its control channel; see endpoint_of().
  Outlet outlet;
  std::size_t datagram_capacity = 0;  // From the smaller of the two ends' MTUs.
  std::uint64_t capabilities = kCapabilities;

  std::uint32_t local_session = 0;   // Arriving datagrams must name this,
  std::uint32_t remote_session = 0;  // and leaving ones this.
  NumberedKey send_key;
  std::vector<NumberedKey> receive_keys;

  // Rule S12. A NAT lets in only what comes from the port that its host has sent to.
  std::optional<Endpoint> roaming_data_address;  // The neighbour's, if it roams.
  bool is_roaming_end = false;
  AgreedLanes lanes;

  // What the workers tell each other of the link.
  struct Shared {
    std::atomic<Instant> line_free_at;  // See Pacer,
    std::array<std::atomic<Instant>, kTrafficClasses> class_free_at;
    std::atomic<Instant> heard;  // and SilenceDetector.
    std::atomic<Instant> answered;
    std::atomic<Instant> strained;
    std::atomic<Instant> beat_heard;  // By the control thread.
    std::atomic<Duration> round_trip;
    std::atomic<Instant> reports_free_at;  // These five are ReportBudget's.
    std::atomic<Instant> polls_free_at;
    std::atomic<std::uint64_t> bytes_shown;
    std::atomic<Instant> answers_resume;
    std::atomic<Duration> answer_spacing;
    std::atomic<Instant> next_specimen;        // When one of them may next send one.
    std::atomic<std::uint32_t> size_findings;  // How often any stream has found large datagrams lost.
    std::atomic<std::uint64_t> turned_back;    // The stamp of the last indirect probe that was (rule L12).
    std::atomic<Instant> busy_until;           // These three are LinkRest's and IdleLinkMonitor's.
    std::atomic<bool> is_watched;
    std::atomic<std::uint32_t> pulses_missed;
    std::mutex mutex;
    std::shared_ptr<LinkRates> rates;  // See SharedPart.
    std::shared_ptr<LinkBacklog> backlog;
    std::shared_ptr<LossMeter> losses;
  };
  std::shared_ptr<Shared> shared = std::make_shared<Shared>();

  Destination data_destination(std::uint8_t tos) const {
    return {roaming_data_address.value_or(endpoint_of(neighbor_address, Channel::kData)), outlet, tos};
  }
};

}  // namespace plantain
