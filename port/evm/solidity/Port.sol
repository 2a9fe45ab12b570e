// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

import {Delayed} from "./Delayed.sol";
import {Certificate, Follower, Proof} from "./Follower.sol";

enum Verb { None, Try, Confirm, Cancel, Instruct }

enum State { Unknown, Held, Rejected, Busy, Confirmed, Cancelled }

/// The chain's end of a calltree port. It obeys the orders that the port's ledger has certified. Inherit it, and write hold and
/// end.
///
/// Anyone may carry any of a page's orders, at any time and as often as they like, so a carrier must be able to change nothing
/// but when an order runs:
///
/// - An id's state only moves forward, so an order that comes again or late does nothing.
/// - Each order runs in a call of its own, with exactly stepGas. If less is left, it does not run at all. If it fails, all that
///   it did is undone, and the next one runs.
/// - Nothing that an order calls can start another order, or change the port.
abstract contract Port is Delayed {
    /// Ends a try that is not held, with the state and the reason to record.
    error Refusal(State state, uint8 why);
    error OtherPort();
    error MalformedPage();
    error Reentered();
    error BadChange();

    /// An audit finds every hold by this.
    event Held(bytes16 id, bytes terms);

    struct Order {
        Verb verb;
        bytes16 id;
        bytes terms;
    }

    uint8 private constant PAGE_FORMAT = 1;
    uint256 private constant ORDER_HEAD_BYTES = 19;
    /// A first payment writes several new slots, each of which takes 120,000 gas from the Amsterdam fork on.
    uint256 private constant LEAST_STEP_GAS = 1_000_000;
    uint256 private constant MOST_STEP_GAS = 4_000_000;
    uint256 private constant INSTRUCTION_GAS = 2_000_000;
    /// The ids of the authority's own tries begin with this, which is no ledger's series.
    bytes8 private constant OWN_SERIES = 0xffffffffffffffff;
    /// Enough to make a step's call, and then to record how it went.
    uint256 private constant SPARE_GAS = 400_000;
    /// The reason of a try that is busy because it has used up stepGas.
    uint8 private constant OUT_OF_GAS = 255;
    /// On Arbitrum's chains block.number is the parent chain's, and this precompile has the chain's own.
    address private constant ARB_SYS = address(100);

    /// The block from which the port's events are to be read.
    uint256 public immutable born = height();
    /// The port's name on its ledger.
    string public name;
    Follower public follower;
    uint32 public stepGas = uint32(LEAST_STEP_GAS);

    /// How many holds are open.
    uint64 public open;
    /// The ledger's holds that have been confirmed: the highest id, and the count and the sum of weights that the ledger keeps
    /// too.
    bytes16 private highest;
    uint64 private confirmedCount;
    uint64 private confirmedSum;

    /// An id's entry is 8 bits of state, 8 of reason, and 48 of the hash of its terms, against an ending with mistaken terms.
    /// Four neighbouring ids share a slot.
    mapping(uint256 group => uint256) private entries;
    bool private transient obeying;

    constructor(Follower follower_, string memory name_, address authority_, uint256 delay_) Delayed(authority_, delay_) {
        require(bytes(name_).length < 256 && address(follower_).code.length != 0, BadChange());
        (follower, name) = (follower_, name_);
    }

    function height() private view returns (uint256) {
        (bool answered, bytes memory own) = ARB_SYS.staticcall(abi.encodeWithSignature("arbBlockNumber()"));
        return answered && own.length == 32 ? abi.decode(own, (uint256)) : block.number;
    }

    /// Takes all that either ending needs, or calls refuse. If it reverts in any other way, the try is busy.
    function hold(bytes calldata terms) internal virtual;

    /// Ends a hold, or reverts if that cannot be done yet.
    function end(bytes calldata terms, bool confirmed) internal virtual;

    /// Reports whether the ledger's governance may call a function. The authority is out of its reach, so no proposal is beyond
    /// repair.
    function mayInstruct(bytes4 selector) internal view virtual returns (bool) {
        return selector == this.setStepGas.selector || selector == this.setFollower.selector;
    }

    function refuse(State state, uint8 why) internal pure {
        revert Refusal(state, why);
    }

    function isHeld(bytes16 id) internal view returns (bool) {
        return State(uint8(entryOf(id))) == State.Held;
    }

    modifier alone() {
        require(!obeying, Reentered());
        obeying = true;
        _;
        obeying = false;
    }

    /// Obeys a certified page, as far as the gas goes. It passes over order n if byte n of skip is not zero. It returns a byte
    /// for each order that it reached, which is 1 if that changed its id's state, and the gas that it needed to get so far.
    function carry(Certificate calldata certificate, Proof calldata proof, bytes calldata skip)
        external
        alone
        returns (bytes memory changed, uint256 gasNeeded)
    {
        uint256 gasGiven = gasleft();
        bytes memory page = follower.page(certificate, proof);
        changed = new bytes(page.length / ORDER_HEAD_BYTES);
        uint256 reached;
        for (uint256 from = firstOrder(page); from < page.length; reached++) {
            Order memory order;
            (order, from) = readOrder(page, from);
            if (reached < skip.length && skip[reached] != 0) continue;
            bool instructs = order.verb == Verb.Instruct;
            // A call passes on at most 63/64 of what is left.
            uint256 room = (instructs ? 2 * INSTRUCTION_GAS : stepGas) * 64 / 63 + SPARE_GAS + 16 * order.terms.length;
            if (gasleft() < room) break;
            if (gasGiven - gasleft() + room > gasNeeded) gasNeeded = gasGiven - gasleft() + room;
            if (instructs ? instruct(order, certificate, proof) : obey(order)) changed[reached] = 0x01;
        }
        assembly ("memory-safe") {
            mstore(changed, reached)
        }
    }

    /// Returns two bytes for each id: its state, and the reason for which its try was refused.
    function look(bytes calldata ids) external view returns (bytes memory found) {
        found = new bytes(ids.length / 16 * 2);
        for (uint256 n; n < found.length; n += 2) {
            uint256 entry = entryOf(bytes16(ids[n * 8:]));
            (found[n], found[n + 1]) = (bytes1(uint8(entry)), bytes1(uint8(entry >> 8)));
        }
    }

    function tally() external view returns (bytes16, uint64, uint64) {
        return (highest, confirmedCount, confirmedSum);
    }

    function setStepGas(uint32 next) external bySelf {
        require(LEAST_STEP_GAS <= next && next <= MOST_STEP_GAS && next <= block.gaslimit / 4, BadChange());
        stepGas = next;
    }

    /// The authority does this after a cut, and governance does it before a release that the present follower could not read.
    function setFollower(Follower next) external bySelf {
        require(address(next).code.length != 0, BadChange());
        follower = next;
    }

    /// Lets the authority give orders, for a ledger that is gone or has lost blocks. Every one of them must succeed.
    function overrule(Order[] calldata orders) external bySelf {
        for (uint256 n; n < orders.length; n++) {
            Order memory order = orders[n];
            require(order.verb != Verb.Try || bytes8(order.id) == OWN_SERIES, BadChange());
            State meant = order.verb == Verb.Try ? State.Held : order.verb == Verb.Cancel ? State.Cancelled : State.Confirmed;
            require(obey(order) && State(uint8(entryOf(order.id))) == meant, BadChange());
        }
    }

    function enact() public override alone {
        super.enact();
    }

    /// The call of its own in which an order runs.
    function step(Verb verb, bytes calldata terms) external bySelf {
        if (verb == Verb.Try) hold(terms);
        else end(terms, verb == Verb.Confirm);
    }

    /// The call of its own in which an instruction runs. A new follower must believe the very page that names it.
    function stepInstruction(bytes calldata change, Certificate calldata certificate, Proof calldata proof) external bySelf {
        require(mayInstruct(bytes4(change)), BadChange());
        Follower before = follower;
        (bool done,) = address(this).call(change);
        require(done, BadChange());
        if (address(follower) == address(before)) return;
        require(keccak256(follower.page(certificate, proof)) == keccak256(before.page(certificate, proof)), BadChange());
    }

    function obey(Order memory order) private returns (bool changed) {
        uint256 entry = entryOf(order.id);
        if (State(uint8(entry)) == State.Unknown) {
            // A confirm finds no hold only if the chain has undone a final block, or the witnesses have lied. It cancels the id,
            // so that witnesses can tell this split from a node that is behind.
            if (order.verb == Verb.Try) attempt(order);
            else record(order, State.Cancelled, 0);
            return true;
        }
        bool ends = order.verb == Verb.Confirm || order.verb == Verb.Cancel;
        if (!ends || State(uint8(entry)) != State.Held || entry >> 16 != fingerprint(order.terms)) return false;
        try this.step{gas: stepGas}(order.verb, order.terms) {
            record(order, order.verb == Verb.Confirm ? State.Confirmed : State.Cancelled, 0);
            open--;
            if (order.verb == Verb.Confirm && bytes8(order.id) != OWN_SERIES) count(order.id);
            return true;
        } catch {
            return false;
        }
    }

    function attempt(Order memory order) private {
        uint256 before = gasleft();
        try this.step{gas: stepGas}(Verb.Try, order.terms) {
            record(order, State.Held, 0);
            open++;
            emit Held(order.id, order.terms);
        } catch (bytes memory failure) {
            bool refused = failure.length == 68 && bytes4(failure) == Refusal.selector;
            bool rejected = refused && uint8(failure[35]) == uint8(State.Rejected);
            // Each call on the way down keeps a 64th of its gas.
            bool starved = !rejected && before - gasleft() > stepGas - stepGas / 8;
            uint8 why = starved ? OUT_OF_GAS : refused ? uint8(failure[67]) : 0;
            record(order, rejected ? State.Rejected : State.Busy, why);
        }
    }

    function count(bytes16 id) private {
        if (id > highest) highest = id;
        unchecked {
            (confirmedCount, confirmedSum) = (confirmedCount + 1, confirmedSum + uint64(bytes8(sha256(abi.encodePacked(id)))));
        }
    }

    function instruct(Order memory order, Certificate calldata certificate, Proof calldata proof) private returns (bool changed) {
        if (State(uint8(entryOf(order.id))) != State.Unknown) return false;
        try this.stepInstruction{gas: INSTRUCTION_GAS}(order.terms, certificate, proof) {
            record(order, State.Confirmed, 0);
        } catch {
            record(order, State.Rejected, 0);
        }
        return true;
    }

    /// Returns where a page's orders begin, and reverts unless they are for this port, at this address, on this chain.
    function firstOrder(bytes memory page) private view returns (uint256 size) {
        bytes memory place = abi.encodePacked(uint64(block.chainid), address(this));
        bytes memory head = abi.encodePacked(PAGE_FORMAT, uint8(bytes(name).length), name, uint8(place.length), place);
        size = head.length;
        require(size <= page.length && keccak256(slice(page, 0, size)) == keccak256(head), OtherPort());
    }

    function readOrder(bytes memory page, uint256 from) private pure returns (Order memory order, uint256 next) {
        bytes32 head;
        assembly ("memory-safe") {
            head := mload(add(add(page, 32), from))
        }
        uint256 size = uint16(bytes2(head << 136));
        next = from + ORDER_HEAD_BYTES + size;
        require(next <= page.length && head[0] != 0 && uint8(head[0]) <= uint8(type(Verb).max), MalformedPage());
        order = Order(Verb(uint8(head[0])), bytes16(head << 8), slice(page, next - size, size));
    }

    function slice(bytes memory whole, uint256 from, uint256 size) private pure returns (bytes memory piece) {
        piece = new bytes(size);
        assembly ("memory-safe") {
            mcopy(add(piece, 32), add(add(whole, 32), from), size)
        }
    }

    function entryOf(bytes16 id) private view returns (uint256) {
        return uint64(entries[uint128(id) >> 2] >> ((uint128(id) & 3) << 6));
    }

    function record(Order memory order, State state, uint8 why) private {
        (uint256 group, uint256 shift) = (uint128(order.id) >> 2, (uint128(order.id) & 3) << 6);
        uint256 entry = uint256(state) | uint256(why) << 8 | fingerprint(order.terms) << 16;
        entries[group] = entries[group] & ~(uint256(type(uint64).max) << shift) | entry << shift;
    }

    function fingerprint(bytes memory terms) private pure returns (uint256) {
        return uint48(bytes6(keccak256(terms)));
    }
}
