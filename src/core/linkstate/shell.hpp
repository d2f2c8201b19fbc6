// The outside world as link state sees it. The daemon and the simulator each provide one.
#pragma once

#include <chrono>

#include "common/base/bytes.hpp"
#include "common/base/time.hpp"
#include "core/link/base/link_stats.hpp"
#include "core/linkstate/events.hpp"
#include "core/wire/datagram.hpp"

namespace plantain {

class LinkStateShell {
 public:
  virtual ~LinkStateShell() = default;

  // From this router's `channel` socket to the same channel of the port's neighbour.
  virtual void send(PortNumber port, Channel channel, ByteView datagram) = 0;
  // The same, to a neighbour that roams.
  virtual void send_to(PortNumber port, Channel channel, ByteView datagram, const Endpoint& /*to*/) {
    send(port, channel, datagram);
  }
  // Its control port has proved to be here.
  virtual void follow(PortNumber /*port*/, const Endpoint& /*to*/) {}
  virtual void fill_random(MutableByteView bytes) = 0;
  // Should be stored, and given back at the next start. Nothing breaks if that fails.
  virtual void reserve_sequence(Sequence limit) = 0;
  virtual void report(const LinkStateEvent& event) = 0;
  // The database still holds the version that it replaces, if any.
  virtual void will_store(const Advert& /*advert*/) {}
  // The workers should find out at once whether the neighbour still answers.
  virtual void check_link(PortNumber port) = 0;
  // Of all workers together. Empty if the port never had a session.
  virtual LinkStats link_stats(PortNumber port) const = 0;
  // The copy to store. Simulated routers share theirs.
  virtual Advert copy_to_keep(const Advert& advert) { return advert; }
  // Whether the process could take so many more bytes (rule F15).
  virtual bool has_room_for_prefixes(std::size_t /*bytes*/) { return true; }
  // For hellos to state. With 0, links agree on no lanes (rule L15).
  virtual unsigned workers() const { return 0; }
  // An encoded RouterProfile, or nothing.
  virtual Bytes profile() const { return {}; }
  // How late the workers answer for want of CPU (rule L9).
  virtual Duration workers_lateness() const { return {}; }
  // Whether send() takes Channel::kData (rule F14).
  virtual bool carries_pulses() const { return false; }
  // By the wall clock. A wrong one costs only wake-ups.
  virtual Duration time_of_day(Instant at) const { return at.time_since_epoch(); }
};

// Where a starting router's sequence numbers begin. Either may be missing, old or absurd.
struct SequenceHints {
  Sequence reserved{};
  std::chrono::microseconds since_unix_epoch{};
};

}  // namespace plantain
