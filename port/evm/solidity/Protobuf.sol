// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

/// Reads the few protobuf messages that a ledger certifies.
library Protobuf {
    error Malformed();

    /// Reads the field that begins at from. For a field with a length, the value is that length, and its bytes end at next.
    /// A fixed64 is only ever compared with another, so its bytes are left in their order.
    function field(bytes calldata message, uint256 from) internal pure returns (uint256 number, uint256 value, uint256 next) {
        uint256 tag;
        (tag, next) = varint(message, from);
        uint256 kind = tag & 7;
        if (kind == 1) return (tag >> 3, uint64(bytes8(message[next:next + 8])), next + 8);
        (value, next) = varint(message, next);
        if (kind == 2) next += value;
        require((kind == 0 || kind == 2) && next <= message.length, Malformed());
        number = tag >> 3;
    }

    /// Returns the bytes of the first field with a number, which must be there.
    function part(bytes calldata message, uint256 wanted) internal pure returns (bytes calldata) {
        for (uint256 from; from < message.length;) {
            (uint256 number, uint256 size, uint256 next) = field(message, from);
            if (number == wanted) return message[next - size:next];
            from = next;
        }
        revert Malformed();
    }

    function varint(bytes calldata message, uint256 from) private pure returns (uint256 value, uint256 next) {
        unchecked {
            for (uint256 shift; shift < 64 && from < message.length; shift += 7) {
                uint256 piece = uint8(message[from++]);
                value |= (piece & 127) << shift;
                if (piece < 128) return (value, from);
            }
        }
        revert Malformed();
    }
}
