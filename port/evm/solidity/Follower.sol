// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

import {BLS} from "./BLS.sol";
import {Protobuf} from "./Protobuf.sol";

/// A header with its quorum's signature. Bit n of signers is seat n.
struct Certificate {
    bytes header;
    uint32 signers;
    bytes signature;
}

/// Places a leaf under a header's Merkle root.
struct Proof {
    bytes leaf;
    bytes salt;
    uint32 index;
    bytes path;
}

/// Follows one ledger through its handovers, and checks what it certifies. It holds no assets and has no owner.
///
/// It believes only the newest epoch that it has been shown, so validators lose all power over it when their handover arrives,
/// and it needs no anchors. It never follows a cut, which fewer than a quorum sign. A port's authority names a new Follower
/// instead.
contract Follower {
    using Protobuf for bytes;

    error OtherLedger();
    error OtherEpoch();
    error NoQuorum();
    error BadSignature();
    error NotInBlock();
    error BadValidators();

    event Seated(uint64 epoch, uint256 seats);

    uint256 private constant HEADER_VERSION = 2;
    /// The first format whose headers name their cut.
    uint8 private constant CUTS_NAMED = 6;
    uint256 private constant SCHEME_BLS = 1;
    uint256 private constant FEWEST_SEATS = 4;
    uint256 private constant MOST_SEATS = 31;

    bytes32 public immutable consortium;
    /// The Keccak-256 of the ledger's name.
    bytes32 public immutable ledger;
    /// The digest of the ledger's latest cut, or zero. Rival cuts share their epoch and validators, so only this tells them apart.
    bytes32 public immutable cut;

    uint64 public epoch;
    /// The keys are this account's code, after one zero byte, since code is cheaper to read than storage.
    address public keys;

    constructor(bytes32 consortium_, string memory ledger_, bytes32 cut_, uint64 epoch_, bytes memory keys_) {
        (consortium, ledger, cut) = (consortium_, keccak256(bytes(ledger_)), cut_);
        seat(epoch_, keys_);
    }

    /// Returns the page of orders in a leaf, and reverts unless the ledger has certified that leaf.
    function page(Certificate calldata certificate, Proof calldata proof) external view returns (bytes memory) {
        require(proof.salt.length < 256 && proof.path.length % 32 == 0, NotInBlock());
        bytes32 node = sha256(abi.encodePacked(uint8(0), uint8(proof.salt.length), proof.salt, proof.leaf));
        uint256 index = proof.index;
        for (uint256 from; from < proof.path.length; from += 32) {
            bytes32 sibling = bytes32(proof.path[from:]);
            node = sha256(index & 1 == 0 ? abi.encodePacked(uint8(1), node, sibling) : abi.encodePacked(uint8(1), sibling, node));
            index >>= 1;
        }
        require(index == 0 && node == open(certificate), NotInBlock());
        return proof.leaf.part(4).part(30); // Leaf.answer, and then Answer.orders
    }

    /// Takes the handover that ends the present epoch. The next keys are given uncompressed, and must be those that it lists.
    /// Their proofs of possession were checked by the quorum that signed it.
    function follow(Certificate calldata handover, bytes calldata nextKeys) external {
        open(handover);
        bytes calldata next = handover.header.part(9); // Header.next
        uint256 scheme;
        uint256 taken;
        for (uint256 from; from < next.length;) {
            (uint256 number, uint256 value, uint256 end) = next.field(from);
            if (number == 3) scheme = value;
            if (number == 4) {
                bytes calldata listed = Protobuf.part(next[end - value:end], 3); // Validator.bls_key
                require(keccak256(listed) == keccak256(BLS.compress(nextKeys[taken:taken + BLS.KEY_BYTES])), BadValidators());
                taken += BLS.KEY_BYTES;
            }
            from = end;
        }
        require(scheme == SCHEME_BLS && taken == nextKeys.length, BadValidators());
        seat(epoch + 1, nextKeys);
    }

    /// Checks a certificate, and returns the Merkle root of its block's leaves.
    function open(Certificate calldata certificate) private view returns (bytes32 root) {
        bytes calldata header = certificate.header;
        root = read(header);
        bytes32 digest = sha256(abi.encodePacked(uint32(18), "calltree/v1/header", uint32(header.length), header));
        require(BLS.verify(sumOfQuorum(certificate.signers), digest, certificate.signature), BadSignature());
    }

    function read(bytes calldata header) private view returns (bytes32 root) {
        uint256 version;
        bytes32 itsConsortium;
        bytes32 itsLedger;
        uint256 itsEpoch;
        uint256 cuts;
        bytes calldata state = header[:0];
        for (uint256 from; from < header.length;) {
            (uint256 number, uint256 value, uint256 end) = header.field(from);
            if (number == 1) version = value;
            else if (number == 2) itsConsortium = bytes32(header[end - value:end]);
            else if (number == 3) itsLedger = keccak256(header[end - value:end]);
            else if (number == 4) itsEpoch = value;
            else if (number == 7) state = header[end - value:end];
            else if (number == 8) root = bytes32(header[end - value:end]);
            else if (number == 30) revert OtherEpoch(); // Header.cut
            else if (number == 31) cuts = value;
            from = end;
        }
        require(version == HEADER_VERSION && itsConsortium == consortium && itsLedger == ledger, OtherLedger());
        require(itsEpoch == epoch && afterCut(cuts, state) == cut, OtherEpoch());
    }

    /// Reads Header.state_digest, which ends with the digest of the latest cut and one byte of format. A block that follows a cut
    /// and does not name it is never believed.
    function afterCut(uint256 cuts, bytes calldata state) private pure returns (bytes32 digest) {
        if (cuts == 0) return 0;
        require(state.length % 32 == 1 && state.length > 64 && uint8(state[state.length - 1]) >= CUTS_NAMED, OtherEpoch());
        digest = bytes32(state[state.length - 33:]);
        require(digest != 0, OtherEpoch());
    }

    function sumOfQuorum(uint256 signers) private view returns (bytes memory sum) {
        address store = keys;
        uint256 seats = store.code.length / BLS.KEY_BYTES;
        uint256 count;
        sum = new bytes(BLS.KEY_BYTES);
        bytes memory key = new bytes(BLS.KEY_BYTES);
        for (uint256 n; n < seats; n++) {
            if (signers >> n & 1 == 0) continue;
            assembly ("memory-safe") {
                extcodecopy(store, add(key, 32), add(1, mul(n, mload(key))), mload(key))
            }
            sum = BLS.add(sum, key);
            count++;
        }
        require(signers >> seats == 0 && count >= seats - (seats - 1) / 3, NoQuorum());
    }

    function seat(uint64 nextEpoch, bytes memory nextKeys) private {
        uint256 seats = nextKeys.length / BLS.KEY_BYTES;
        require(nextKeys.length % BLS.KEY_BYTES == 0 && FEWEST_SEATS <= seats && seats <= MOST_SEATS, BadValidators());
        // These twelve bytes of code return all that follows them: a STOP, so that the account cannot be run, and the keys.
        bytes memory code = abi.encodePacked(hex"61", uint16(nextKeys.length + 1), hex"80600c6000396000f3", hex"00", nextKeys);
        address store;
        assembly ("memory-safe") {
            store := create(0, add(code, 32), mload(code))
        }
        require(store != address(0), BadValidators());
        (epoch, keys) = (nextEpoch, store);
        sumOfQuorum((1 << seats) - 1); // Adding a key checks that it is on the curve.
        emit Seated(nextEpoch, seats);
    }
}
