#include "daemon/config/value_readers.hpp"

#include <fmt/format.h>
#include <net/if.h>

#include <algorithm>

#include "common/base/mapped_address.hpp"
#include "common/input/input_error.hpp"
#include "common/input/label_list.hpp"

namespace plantain {
namespace {

void refuse_zone(const TomlValue& value) {
  if (value.string().find('%') != std::string::npos)
    value.fail("leave out the % and what follows, and name the link's interface in its own setting");
}

}  // namespace

std::string read_text(const TomlValue& value) {
  std::string text = value.string();
  if (text.empty()) value.fail("must not be empty");
  if (std::any_of(text.begin(), text.end(), [](unsigned char byte) { return byte < ' ' || byte == 0x7f; })) {
    value.fail("must not contain control characters");
  }
  return text;
}

std::vector<std::string> read_labels(const TomlTable& table, std::string_view key, std::size_t most) {
  std::vector<std::string> names;
  for (const TomlValue& value : table.array_or_empty(key)) {
    std::string name = value.string();
    try {
      add_label(names, std::move(name), most);
    } catch (const InputError& error) {
      value.fail(error.what());
    }
  }
  return names;
}

Endpoint read_endpoint(const TomlValue& value) {
  refuse_zone(value);
  const auto endpoint = Endpoint::parse(read_text(value));
  if (!endpoint || endpoint->port == 0) {
    value.fail(fmt::format(R"({} is not an address and a port, as "192.0.2.1:7000" or "[2001:db8::1]:7000")",
                           in_quotes(value.string())));
  }
  return {unmapped(endpoint->address), endpoint->port};
}

Endpoint read_router_address(const TomlValue& value) {
  const Endpoint address = read_endpoint(value);
  if (address.port > 65533) value.fail("a router takes three consecutive UDP ports, so 65533 is the highest");
  return address;
}

IpAddress read_host_address(const TomlValue& value) {
  refuse_zone(value);
  const std::string text = read_text(value);
  const std::size_t slash = std::min(text.find('/'), text.size());
  const auto address = IpAddress::parse(text.substr(0, slash));
  const bool has_sound_length =
      slash == text.size() ||
      (address && IpPrefix::parse(to_string(address->masked(0)) + text.substr(slash)));
  if (!address || is_wildcard(unmapped(*address)) || !has_sound_length)
    value.fail(
        fmt::format(R"({} is not one host's address, as "192.0.2.1" or "2001:db8::1")", in_quotes(text)));
  return unmapped(*address);
}

std::string read_interface(const TomlValue& value) {
  std::string name = read_text(value);
  if (name.size() >= IFNAMSIZ || name.find_first_of("/ %") != std::string::npos) {
    value.fail("must be an interface name: at most 15 bytes, with no space, slash or percent sign");
  }
  return name;
}

std::vector<IpPrefix> read_prefixes(const TomlTable& table, std::string_view key) {
  std::vector<IpPrefix> prefixes;
  if (!table.has(key)) return prefixes;
  table.required(key).for_each_item([&](const TomlValue& value) {
    const auto prefix = IpPrefix::parse(read_text(value));
    if (!prefix) {
      value.fail(fmt::format(R"({} is not a prefix with its host bits zero, as "192.0.2.0/24")",
                             in_quotes(value.string())));
    }
    if (prefixes.size() == kMaxPrefixesPerRouter) {
      value.fail(fmt::format("there can be at most {}", kMaxPrefixesPerRouter));
    }
    prefixes.push_back(*prefix);
  });
  return prefixes;
}

void fail(const TomlTable& table, std::string_view key, std::string_view cause) {
  if (table.has(key)) table.required(key).fail(cause);
  table.fail(fmt::format("{}: {}", key, cause));
}

std::vector<KeyId> read_key_ids(const TomlTable& table) {
  std::vector<KeyId> ids;
  for (const TomlValue& value : table.array_or_empty("key_ids")) {
    const auto id = static_cast<KeyId>(value.integer(0, 255));
    if (std::ranges::count(ids, id) > 0) value.fail("is listed twice");
    if (ids.size() == kMaxKeys) value.fail(fmt::format("a link can have at most {} keys", kMaxKeys));
    ids.push_back(id);
  }
  return ids;
}

std::string key_ids_as_toml(const std::vector<KeyId>& ids) {
  std::string items;
  for (const KeyId id : ids) items += fmt::format("{}{}", items.empty() ? "" : ", ", raw(id));
  return '[' + items + ']';
}

Timers read_timers(const TomlValue& value) {
  const TomlTable table = value.table({"beat_ms", "suspect_ms", "dead_ms", "ordering_ms", "rekey_s"});
  const auto read = [&](std::string_view key, Duration& timer, Duration least, Duration most) {
    timer = std::chrono::round<Duration>(1.0ms *
                                         table.number_or(key, timer / 1.0ms, least / 1.0ms, most / 1.0ms));
  };
  Timers timers;
  read("beat_ms", timers.beat, 1ms, 10s);
  read("suspect_ms", timers.suspect, 2ms, 60s);
  read("dead_ms", timers.dead, 2ms, 600s);
  read("ordering_ms", timers.ordering, 0ms, 10s);
  timers.rekey = 1s * table.integer_or("rekey_s", timers.rekey / 1s, 2, 3600);
  if (timers.dead < timers.suspect) fail(table, "dead_ms", "must be at least suspect_ms");
  return timers;
}

// The TCP port with the number of the router's UDP port is free of other routers on the same host.
Endpoint default_metrics(const Endpoint& listen) {
  if (is_loopback(listen.address)) return listen;
  return Endpoint{*IpAddress::parse("127.0.0.1"), listen.port};
}

}  // namespace plantain
