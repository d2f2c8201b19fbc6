// The real control and beat sockets.
#pragma once

#include <utility>

#include "daemon/shell/control_underlay.hpp"

namespace plantain {

class UdpControlUnderlay final : public ControlUnderlay {
 public:
  explicit UdpControlUnderlay(const Endpoint& listen);

  int descriptor(Channel channel) const override { return sockets_[raw(channel)].descriptor(); }
  std::span<const ReceivedMessage> receive(Channel channel, ReceiveBatch& batch) override {
    return sockets_[raw(channel)].receive(batch);
  }
  void send(Channel channel, std::span<ControlDatagram> datagrams) override;
  void send_sign_of_life(const ControlDatagram& datagram) override;
  void read_errors(Instant now) override;
  std::vector<Unreachable> take_errors(Instant /*now*/) override { return std::exchange(errors_, {}); }
  std::uint64_t drops(Channel channel) const override { return sockets_[raw(channel)].drops(); }
  ControlIoCounts counts() const override;

 private:
  // Returns how many were sent or given up on: at least one.
  std::size_t send_some(UdpSocket& socket, std::span<ControlDatagram> datagrams);

  std::array<UdpSocket, 2> sockets_;  // By channel.
  std::vector<Unreachable> errors_;
  std::uint64_t short_batches_ = 0;
  std::uint64_t send_failures_ = 0;
};

}  // namespace plantain
