// What link state tells its shell, for logs, counters and traces.
#pragma once

#include <cstdint>
#include <string_view>
#include <variant>

#include "common/base/ip.hpp"
#include "core/link/base/lane_status.hpp"
#include "core/wire/advert.hpp"

namespace plantain {

// A link is advertised from kUp on; kSuspect is costed out, and kLossy may be.
enum class LinkStatus : std::uint8_t { kDown, kSyncing, kUp, kLossy, kSuspect };

enum class LinkCause : std::uint8_t {
  kNone,
  kCarrierLost,
  kSilence,
  kNeighborRestarted,
  kNeighborLeft,
  kReconfigured,
  kLoss,
  kUnreachableHint,  // Only in saved runs.
  kStopping,
  kHeldDown,
  kDataBlocked,
  kShrunk,
  kOldRelease,
  kNoKeys,
  kNeighborGaveUp,  // It left since it did not hear this router.
  kRelayed,
  kOverflow,  // It is left for a loss of traffic, though it has no grade and has not shrunk.
};

enum class Rejection : std::uint8_t {
  kMalformed,
  kWrongVersion,
  kUnknownSender,
  kUnknownKey,
  kBadTag,
  kStaleSession,
  kReplay,
  kUnprovenOffer,  // Answered, since a new offer and a recorded one look alike.
  kWrongNeighbor,
  kOldRelease,
  kRelayed,
};
inline constexpr std::size_t kRejectionCount = 11;

// Lower-case words joined by underscores, fit for JSON keys and metric labels.
std::string_view to_string(LinkStatus status);
std::string_view to_string(LinkCause cause);
std::string_view to_string(HealthReason reason);
std::string_view to_string(Rejection rejection);

// A change to kSyncing is the moment when the link "comes up" for the restart promise.
struct LinkChanged {
  PortNumber port;
  RouterId neighbor;
  LinkStatus from;
  LinkStatus to;
  LinkCause cause;
  std::uint32_t session = 0;  // The same at both ends of one session; 0 without one.
  HealthReason reason{};      // Of the workers' worst verdict.
};

struct DatagramRejected {
  Rejection reason;
  Endpoint sender;
  std::uint8_t wire_version;
};

// Also for the router's own advertisements.
struct AdvertStored {
  AdvertKey key;
  AdvertVersion version;
  PortNumber from{};             // None if this router made it.
  const Advert* made = nullptr;  // If it did. Valid only during the call.
};

struct AdvertSent {
  PortNumber port;
  AdvertKey key;
  AdvertVersion version;
};

// Another running router uses this router's id.
struct DuplicateId {};

struct PortRewired {
  PortNumber port;
  RouterId was;
  RouterId is;
};

// A hello with a right tag, from another router than the port names.
struct WrongNeighbor {
  PortNumber port;
  RouterId named;
  RouterId heard;
};

// The neighbour answers on its control port, and not on its data port.
struct DataBlocked {
  PortNumber port;
  RouterId neighbor;
  Endpoint data_address;
};

// The shared keys of an encrypted link have changed, and the neighbour answers no hello (rule S4).
struct KeysUnanswered {
  PortNumber port;
  RouterId neighbor;
  KeyId signing;
};

using LinkStateEvent = std::variant<LinkChanged, DatagramRejected, AdvertStored, AdvertSent, DuplicateId,
                                    PortRewired, WrongNeighbor, DataBlocked, KeysUnanswered>;

}  // namespace plantain
