#include "runtime/fib/capture_lease.hpp"

#include <netinet/in.h>
// After that one, whose types it would define again.
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>
#include <spdlog/spdlog.h>

#include "runtime/base/capture_settings.hpp"
#include "runtime/netlink/netlink_request.hpp"

namespace plantain {
namespace {

using namespace netlink;

constexpr std::string_view kTableStart = "plantain";
constexpr const char* kSet = "running";
constexpr std::size_t kRules = 3;
// After the mangle chains, which may set the whole mark.
constexpr int kHookPriority = -140;
constexpr std::uint32_t kTypeOfMarks = 19;  // Only for `nft list`.
constexpr std::uint32_t kLoopbackIndex = 1;

// One attribute, which may hold others.
using Field = std::function<void(nl_msg*)>;
using Fields = std::vector<Field>;

template <typename Value>
Field as_is(int type, Value value) {
  return [=](nl_msg* message) { require(nla_put(message, type, sizeof value, &value)); };
}

Field number(int type, std::uint32_t value) { return as_is(type, htonl(value)); }

Field text(int type, const std::string& value) {
  return [=](nl_msg* message) { require(nla_put_string(message, type, value.c_str())); };
}

Field nested(int type, const Fields& fields) {
  return [=](nl_msg* message) {
    nlattr* const start = nla_nest_start(message, type | NLA_F_NESTED);
    for (const Field& field : fields) field(message);
    nla_nest_end(message, start);
  };
}

Field step(const char* name, const Fields& fields) {
  return nested(NFTA_LIST_ELEM, {text(NFTA_EXPR_NAME, name), nested(NFTA_EXPR_DATA, fields)});
}

Field load_meta(std::uint32_t key) {
  return step("meta", {number(NFTA_META_KEY, key), number(NFTA_META_DREG, NFT_REG_1)});
}

Field set_link_bit(std::uint32_t others_kept) {
  return step("bitwise", {number(NFTA_BITWISE_SREG, NFT_REG_1), number(NFTA_BITWISE_DREG, NFT_REG_1),
                          number(NFTA_BITWISE_LEN, sizeof kLinkMark),
                          nested(NFTA_BITWISE_MASK, {as_is(NFTA_DATA_VALUE, others_kept)}),
                          nested(NFTA_BITWISE_XOR, {as_is(NFTA_DATA_VALUE, kLinkMark)})});
}

template <typename Value>
Field equals(Value bytes) {
  return step("cmp", {number(NFTA_CMP_SREG, NFT_REG_1), number(NFTA_CMP_OP, NFT_CMP_EQ),
                      nested(NFTA_CMP_DATA, {as_is(NFTA_DATA_VALUE, bytes)})});
}

// The set's one key is a mark with all other bits cleared, which every packet can be made to give.
Fields marking_rule() {
  return {load_meta(NFT_META_MARK),
          set_link_bit(0),
          step("lookup", {text(NFTA_LOOKUP_SET, kSet), number(NFTA_LOOKUP_SREG, NFT_REG_1),
                          number(NFTA_LOOKUP_FLAGS, NFT_LOOKUP_F_INV)}),
          load_meta(NFT_META_MARK),
          set_link_bit(~kLinkMark),
          step("meta", {number(NFTA_META_KEY, NFT_META_MARK), number(NFTA_META_SREG, NFT_REG_1)})};
}

Fields renewing_rule(std::uint16_t port) {
  const std::uint32_t both_ports = htonl(std::uint32_t{port} << 16 | port);
  return {load_meta(NFT_META_OIF),
          equals(kLoopbackIndex),
          load_meta(NFT_META_L4PROTO),
          equals(std::uint8_t{IPPROTO_UDP}),
          step("payload",
               {number(NFTA_PAYLOAD_DREG, NFT_REG_1), number(NFTA_PAYLOAD_BASE, NFT_PAYLOAD_TRANSPORT_HEADER),
                number(NFTA_PAYLOAD_OFFSET, 0), number(NFTA_PAYLOAD_LEN, sizeof both_ports)}),
          equals(both_ports),
          load_meta(NFT_META_MARK),
          set_link_bit(0),
          step("dynset", {text(NFTA_DYNSET_SET_NAME, kSet), number(NFTA_DYNSET_OP, NFT_DYNSET_OP_UPDATE),
                          number(NFTA_DYNSET_SREG_KEY, NFT_REG_1),
                          as_is(NFTA_DYNSET_TIMEOUT, htobe64(CaptureLease::kLength / 1ms))}),
          step("immediate", {number(NFTA_IMMEDIATE_DREG, NFT_REG_VERDICT),
                             nested(NFTA_IMMEDIATE_DATA,
                                    {nested(NFTA_DATA_VERDICT, {number(NFTA_VERDICT_CODE, NF_DROP)})})})};
}

// Every message of nftables names its table in its first attribute.
Request about(const std::string& table, int what, int flags, const Fields& fields = {}) {
  Request request(NFNL_SUBSYS_NFTABLES << 8 | what, NLM_F_REQUEST | flags, nfgenmsg{NFPROTO_INET});
  text(NFTA_TABLE_NAME, table)(request.message());
  for (const Field& field : fields) field(request.message());
  return request;
}

// Changes that take effect together. The first removes the table, whether or not it is there.
class Transaction {
 public:
  explicit Transaction(const std::string& table) : table_(table) {
    add_bound(NFNL_MSG_BATCH_BEGIN);
    add(NFT_MSG_NEWTABLE);
    add(NFT_MSG_DELTABLE);
  }

  void add(int what, const Fields& fields = {}) {
    take(about(table_, what, NLM_F_CREATE | NLM_F_APPEND, fields));
  }

  void add_chain(const char* name, const char* type, std::uint32_t hook, const std::vector<Fields>& rules) {
    add(NFT_MSG_NEWCHAIN, {text(NFTA_CHAIN_NAME, name), text(NFTA_CHAIN_TYPE, type),
                           nested(NFTA_CHAIN_HOOK, {number(NFTA_HOOK_HOOKNUM, hook),
                                                    number(NFTA_HOOK_PRIORITY, kHookPriority)})});
    for (const Fields& rule : rules)
      add(NFT_MSG_NEWRULE, {text(NFTA_RULE_CHAIN, name), nested(NFTA_RULE_EXPRESSIONS, rule)});
  }

  // The kernel answers only with an error, and does so before the send returns.
  void commit() {
    add_bound(NFNL_MSG_BATCH_END);
    const auto socket = open_socket(NETLINK_NETFILTER);
    require(nl_sendto(socket.get(), bytes_.data(), bytes_.size()));
    require(nl_socket_set_nonblocking(socket.get()));
    if (const int result = receive(*socket, [](const nlmsghdr& /*message*/) {});
        result < 0 && result != -NLE_AGAIN)
      throw std::runtime_error(
          fmt::format("cannot set up the nftables table {}: {}", table_, nl_geterror(result)));
  }

 private:
  void add_bound(int type) { take({type, NLM_F_REQUEST, nfgenmsg{.res_id = htons(NFNL_SUBSYS_NFTABLES)}}); }

  void take(Request request) {
    const nlmsghdr* const header = nlmsg_hdr(request.message());
    std::copy_n(reinterpret_cast<const std::uint8_t*>(header), NLMSG_ALIGN(header->nlmsg_len),
                std::back_inserter(bytes_));
  }

  const std::string& table_;
  Bytes bytes_;
};

// A host has one IGP, so any other lease is of an earlier id. Nobody renews it, and it would end the capture.
void remove_other_leases(const std::string& own) {
  std::vector<std::string> others;
  about(own, NFT_MSG_GETTABLE, NLM_F_DUMP)
      .try_to_run(
          [&](const nlmsghdr& table) {
            const std::string name = Attributes(table, sizeof(nfgenmsg)).text(NFTA_TABLE_NAME);
            if (name != own && name.starts_with(kTableStart)) others.push_back(name);
          },
          NETLINK_NETFILTER);
  for (const std::string& table : others) {
    bool is_lease = false;
    about(table, NFT_MSG_GETSET, 0, {text(NFTA_SET_NAME, kSet)})
        .try_to_run([&](const nlmsghdr& /*set*/) { is_lease = true; }, NETLINK_NETFILTER);
    if (is_lease) Transaction(table).commit();
  }
}

}  // namespace

CaptureLease::CaptureLease(RouterId router, UdpSocket& socket)
    : table_(fmt::format("{}{}", kTableStart, raw(router))),
      socket_(socket),
      port_(socket.local_endpoint().port) {}

CaptureLease::~CaptureLease() {
  try {
    if (is_made_) Transaction(table_).commit();
  } catch (const std::exception& error) {
    spdlog::error("{}", error.what());
  }
}

void CaptureLease::keep() {
  std::size_t rules = 0;
  about(table_, NFT_MSG_GETRULE, NLM_F_DUMP)
      .try_to_run([&](const nlmsghdr& /*rule*/) { ++rules; }, NETLINK_NETFILTER);
  if (is_made_ && rules == kRules) return;
  remove_other_leases(table_);
  Transaction change(table_);
  change.add(NFT_MSG_NEWTABLE);
  change.add(NFT_MSG_NEWSET,
             {text(NFTA_SET_NAME, kSet), number(NFTA_SET_ID, 1),
              number(NFTA_SET_FLAGS, NFT_SET_TIMEOUT | NFT_SET_EVAL), number(NFTA_SET_KEY_TYPE, kTypeOfMarks),
              number(NFTA_SET_KEY_LEN, sizeof kLinkMark)});
  change.add_chain("arriving", "filter", NF_INET_PRE_ROUTING, {marking_rule()});
  change.add_chain("sent", "route", NF_INET_LOCAL_OUT, {renewing_rule(port_), marking_rule()});
  change.commit();
  is_made_ = true;
}

}  // namespace plantain
