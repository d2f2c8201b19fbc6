// The control and beat sockets, with the lab's link conditions applied below them when it has any.
// They belong to the control thread.
#pragma once

#include <array>
#include <map>
#include <optional>

#include "core/wire/datagram.hpp"
#include "daemon/config/router_config.hpp"
#include "daemon/shell/unanswered_ports.hpp"
#include "lab/emulation/conditions_file.hpp"
#include "lab/emulation/delay_line.hpp"
#include "runtime/udp_socket.hpp"

namespace plantain {

class LinkSockets {
 public:
  explicit LinkSockets(const RouterConfig& config);

  void set_ports(const std::vector<PortSettings>& ports);
  int descriptor(Channel channel) const { return lines_[raw(channel)].socket.descriptor(); }
  UdpSocket& beat_socket() { return lines_[raw(Channel::kBeat)].socket; }

  // Calls receive(datagram, sender) for what waits, but stops in time for a flood not to delay the beats.
  template <typename Receive>
  void read(Channel channel, Receive receive) {
    for (std::size_t count = 0; count < kMostPerTurn; count += batch_.capacity()) {
      const std::span<const ReceivedMessage> messages = lines_[raw(channel)].socket.receive(batch_);
      for (const ReceivedMessage& message : messages) receive(message.bytes, message.sender);
      if (messages.size() < batch_.capacity()) return;
      read_many_beats_ |= channel == Channel::kBeat;
    }
  }
  // Whether the beat socket has overflowed since the last call. Call it after reading that socket.
  bool dropped_beats();

  void release_scratch();

  // Nothing leaves before flush().
  void send(PortNumber port, Channel channel, ByteView datagram);
  void flush();

  // Moves what has crossed its emulated link on to flush(). Delayed beats wait for the next beat, which
  // saves a wake-up for each and keeps their spacing even.
  void release_delayed(Instant now, bool at_beat);
  Instant next_due() const;

  // Call it when the beat socket polls as an error.
  void read_errors(Instant now);
  // Calls hint(port) for each ICMP error that has come back by `now`.
  template <typename Hint>
  void take_hints(Instant now, Hint hint) {
    hints_.release(now, hint);
  }

  const std::optional<ConditionsFile>& conditions() const { return conditions_; }
  // True unless the lab says otherwise.
  bool has_emulated_carrier(PortNumber port) const;
  std::uint64_t drops() const;
  std::uint64_t sends_retried() const;
  std::uint64_t send_failures() const { return send_failures_; }

 private:
  static constexpr std::size_t kMostPerTurn = 4096;

  struct Datagram {
    PortNumber port;
    Endpoint to;
    Bytes bytes;
  };
  struct Line {
    UdpSocket socket;
    std::vector<Datagram> ready;
    DelayLine<Datagram> delayed;
  };

  void flush(Channel channel);
  // Returns how many were sent or given up on: at least one.
  std::size_t send_some(UdpSocket& socket, std::span<Datagram> datagrams);
  void release_delayed(Channel channel, Instant now);

  std::array<Line, 2> lines_;  // By channel.
  ReceiveBatch batch_;
  std::map<PortNumber, Endpoint> neighbors_;
  std::array<std::optional<std::uint32_t>, kPortSlots> beat_sessions_;  // What each port's last beat named.
  UnansweredPorts unanswered_;
  DelayLine<PortNumber> hints_;
  std::optional<ConditionsFile> conditions_;
  Random random_;
  bool read_many_beats_ = false;
  std::uint64_t beat_drops_ = 0;
  std::uint64_t short_batches_ = 0;
  std::uint64_t send_failures_ = 0;
};

}  // namespace plantain
