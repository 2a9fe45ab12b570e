// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

import {Follower} from "./Follower.sol";
import {Port, State} from "./Port.sol";
import {Tokens} from "./Tokens.sol";

/// Moves unchanged ERC-20 and ERC-721 tokens for a ledger's deals, and keeps the vault that backs balances on that ledger.
///
/// An address takes part by approving this contract, and by naming with link the member who may spend from it. A try takes the
/// tokens into escrow here, and its ending sends them on or back. For each ERC-20, this contract's balance is at least what its
/// open payments and deposits have taken, plus what has been deposited and not withdrawn.
contract TokenPort is Port {
    using Tokens for address;

    /// A token that deals may name. One unit on the ledger is ten to the power of zeros of an ERC-20's own.
    struct Token {
        address home;
        bool unique;
        uint8 zeros;
        bool retired;
    }

    struct Listing {
        bytes16 name;
        Token token;
    }

    /// A token's vault, in the ledger's units. The first two only grow, and the others are on hold.
    struct Vault {
        uint128 deposited;
        uint128 withdrawn;
        uint128 arriving;
        uint128 leaving;
        /// What open payments have in escrow beside the vault.
        uint128 passing;
    }

    /// What the port knows of one address, for one ERC-20.
    struct Standing {
        /// What open holds may still give to it, as their payee or by being cancelled.
        uint128 awaited;
        /// When the token last let it be paid.
        uint64 reached;
        /// A slot that stays in use is cheaper.
        bool used;
    }

    enum Act { Link, Pay, Deposit, Withdraw, Deliver }

    /// An order's terms are these, end to end. The value is an amount in the ledger's units, or an ERC-721's id. Claims
    /// may follow. Each is the id of an earlier try of the same deal, and how much of what this one awaits is tied up in that.
    struct Terms {
        Act act;
        bytes16 token;
        bytes16 member;
        address payer;
        address payee;
        uint256 value;
    }

    /// Why a try was not held. Zero is Port's, for a try that failed in any other way.
    enum Why { Failed, Malformed, UnknownToken, NotLinked, Short, NotOwner, NotApproved, Inexact, Barred, Refused, Awaited }

    /// How a token has answered the order to pay somebody from escrow.
    enum Gift { Given, Refused, Inexact }

    error BadToken();
    error Rehearsed(Gift gift);

    event Linked(address indexed owner, string member);
    event Allowed(bytes16 indexed name, Token token);

    uint256 private constant TERMS_BYTES = 105;
    uint256 private constant CLAIM_BYTES = 24;
    /// An amount is below 2^63, so with this many zeros no sum of amounts overflows.
    uint256 private constant MOST_ZEROS = 30;
    /// A payment is not rehearsed if its payee has been paid this lately, which saves a busy port a sixth of its gas.
    uint256 private constant REACHED_FOR = 15 seconds;

    bytes16[] private names;
    mapping(bytes16 name => Token) public tokens;
    mapping(bytes16 name => Vault) public vaults;
    /// The first half of the SHA-256 of the name of the member who may spend from an address.
    mapping(address owner => bytes16) public members;
    mapping(address owner => bool) public takesLess;
    mapping(bytes16 name => mapping(address owner => Standing)) private standings;

    constructor(Follower follower_, string memory name_, address authority_, uint256 delay_, Listing[] memory listings)
        Port(follower_, name_, authority_, delay_)
    {
        list(listings);
    }

    /// Lets a member spend what the sender has approved. An empty name lets nobody.
    function link(string calldata member) external {
        members[msg.sender] = bytes(member).length == 0 ? bytes16(0) : bytes16(sha256(bytes(member)));
        emit Linked(msg.sender, member);
    }

    /// A hold ends only if the whole amount arrives. This lets the sender be paid all the same by a token that has begun to take
    /// a fee.
    function takeLess(bool willing) external {
        takesLess[msg.sender] = willing;
    }

    /// Adds tokens. None is ever replaced or removed, since that would strand its holds and its vault.
    function allow(Listing[] calldata listings) external bySelf {
        list(listings);
    }

    /// A token that is retired takes part in no new deal, other than a withdrawal. Its holds still end.
    function retire(bytes16 token, bool retired) external bySelf {
        require(tokens[token].home != address(0), BadToken());
        tokens[token].retired = retired;
        emit Allowed(token, tokens[token]);
    }

    function allowed() external view returns (bytes16[] memory) {
        return names;
    }

    /// Returns who an ERC-721 says has an id, or zero if it has been burnt.
    function ownerOf(bytes16 token, uint256 id) external view returns (address) {
        return tokens[token].home.ownerOf(id);
    }

    /// Returns how much an ERC-20 says that this contract has.
    function holding(bytes16 token) external view returns (uint256) {
        return tokens[token].home.balanceOf(address(this));
    }

    function mayInstruct(bytes4 selector) internal view override returns (bool) {
        return selector == this.allow.selector || selector == this.retire.selector || super.mayInstruct(selector);
    }

    function list(Listing[] memory listings) private {
        for (uint256 n; n < listings.length; n++) {
            (bytes16 added, Token memory token) = (listings[n].name, listings[n].token);
            require(added != 0 && token.home.code.length != 0 && token.home != address(this), BadToken());
            require(token.zeros <= (token.unique ? 0 : MOST_ZEROS), BadToken());
            for (uint256 earlier; earlier < names.length; earlier++) {
                require(names[earlier] != added && tokens[names[earlier]].home != token.home, BadToken());
            }
            names.push(added);
            tokens[added] = token;
            emit Allowed(added, token);
        }
    }

    function hold(bytes calldata encoded) internal override {
        rejectUnless(encoded.length >= TERMS_BYTES && uint8(encoded[0]) <= uint8(type(Act).max), Why.Malformed);
        bytes calldata claims = encoded[TERMS_BYTES:];
        rejectUnless(claims.length % CLAIM_BYTES == 0, Why.Malformed);
        Terms memory terms = decode(encoded);
        if (terms.act != Act.Withdraw) {
            rejectUnless(terms.member != 0 && members[terms.payer] == terms.member && terms.payer != address(this), Why.NotLinked);
        }
        if (terms.act == Act.Link) return;

        Token memory token = tokens[terms.token];
        rejectUnless(token.home != address(0) && token.unique == (terms.act == Act.Deliver), Why.UnknownToken);
        rejectUnless(!token.retired || terms.act == Act.Withdraw, Why.UnknownToken);
        rejectUnless(terms.act == Act.Deposit || terms.payee != address(0) && terms.payee != address(this), Why.Malformed);
        if (token.unique) {
            takeUnique(token.home, terms, claims);
            return checkPayee(token, terms);
        }

        rejectUnless(terms.value != 0 && terms.value >> 63 == 0, Why.Malformed);
        (Vault storage vault, uint128 value) = (vaults[terms.token], uint128(terms.value));
        if (terms.act == Act.Withdraw) {
            reserve(token, vault, value, claims);
        } else {
            take(token, terms, claims);
            standings[terms.token][terms.payer].awaited += value;
            standings[terms.token][terms.payer].used = true;
        }
        if (terms.act == Act.Pay) vault.passing += value;
        if (terms.act == Act.Deposit) vault.arriving += value;
        else expect(token, terms);
    }

    function end(bytes calldata encoded, bool confirmed) internal override {
        Terms memory terms = decode(encoded);
        if (terms.act == Act.Link) return;
        Token memory token = tokens[terms.token];
        address receiver = confirmed ? terms.payee : terms.payer;
        if (token.unique) return require(give(token, receiver, terms.value) == Gift.Given);

        (Vault storage vault, uint128 value) = (vaults[terms.token], uint128(terms.value));
        if (terms.act == Act.Pay) vault.passing -= value;
        if (terms.act == Act.Withdraw) vault.leaving -= value;
        else standings[terms.token][terms.payer].awaited -= value;
        if (terms.act == Act.Deposit) vault.arriving -= value;
        else standings[terms.token][terms.payee].awaited -= value;

        if (terms.act == Act.Deposit && confirmed) {
            vault.deposited += value;
        } else if (terms.act != Act.Withdraw || confirmed) {
            if (terms.act == Act.Withdraw) vault.withdrawn += value;
            require(give(token, receiver, value) == Gift.Given);
            standings[terms.token][receiver].reached = uint64(block.timestamp);
        }
    }

    /// Gives, and then undoes that.
    function rehearse(Token calldata token, address receiver, uint256 value) external bySelf {
        revert Rehearsed(give(token, receiver, value));
    }

    function wouldGive(Token memory token, address receiver, uint256 value) private returns (Gift gift) {
        try this.rehearse(token, receiver, value) {}
        catch (bytes memory ending) {
            require(bytes4(ending) == Rehearsed.selector);
            gift = Gift(uint8(ending[35]));
        }
    }

    /// A hold for a payee whom the token bars could never be confirmed, and enough of those would fill the port. A token that
    /// will not pay the payer either may only be paused, or short of gas. A withdrawal has no payer with whom to compare.
    function checkPayee(Token memory token, Terms memory terms) private {
        Gift gift = wouldGive(token, terms.payee, terms.value);
        if (gift == Gift.Given) return;
        if (terms.act != Act.Withdraw) {
            rejectUnless(gift != Gift.Inexact, Why.Inexact);
            rejectUnless(wouldGive(token, terms.payer, terms.value) != Gift.Given, Why.Barred);
        }
        refuse(State.Busy, uint8(Why.Refused));
    }

    function expect(Token memory token, Terms memory terms) private {
        Standing storage payee = standings[terms.token][terms.payee];
        if (payee.reached + REACHED_FOR < block.timestamp) {
            checkPayee(token, terms);
            payee.reached = uint64(block.timestamp);
        }
        payee.awaited += uint128(terms.value);
    }

    /// Takes an ERC-20 into escrow. What a token returns is not believed: both balances must change by just the amount.
    function take(Token memory token, Terms memory terms, bytes calldata claims) private {
        (address home, uint256 unit) = (token.home, 10 ** token.zeros);
        (uint256 amount, uint256 theirs) = (terms.value * unit, home.balanceOf(terms.payer));
        if (theirs < amount) refuseShort(terms.value - theirs / unit, standings[terms.token][terms.payer].awaited, claims);
        uint256 ours = home.balanceOf(address(this));
        if (!home.transferFrom(terms.payer, address(this), amount)) {
            rejectUnless(home.allowance(terms.payer) >= amount, Why.NotApproved);
            refuse(State.Busy, uint8(Why.Refused));
        }
        rejectUnless(home.balanceOf(terms.payer) == theirs - amount && home.balanceOf(address(this)) == ours + amount, Why.Inexact);
    }

    function give(Token memory token, address receiver, uint256 value) private returns (Gift) {
        address home = token.home;
        if (token.unique) {
            // A safe transfer would let the receiver refuse.
            if (!home.transferFrom(address(this), receiver, value)) return Gift.Refused;
            return home.ownerOf(value) == receiver ? Gift.Given : Gift.Inexact;
        }
        uint256 amount = value * 10 ** token.zeros;
        (uint256 ours, uint256 theirs) = (home.balanceOf(address(this)), home.balanceOf(receiver));
        if (!home.transfer(receiver, amount)) return Gift.Refused;
        if (home.balanceOf(address(this)) != ours - amount) return Gift.Inexact;
        return home.balanceOf(receiver) == theirs + amount || takesLess[receiver] ? Gift.Given : Gift.Inexact;
    }

    function takeUnique(address home, Terms memory terms, bytes calldata claims) private {
        address owner = home.ownerOf(terms.value);
        if (owner == address(this) && tiedUp(claims) == 0) refuse(State.Busy, uint8(Why.Awaited));
        rejectUnless(owner == terms.payer, Why.NotOwner);
        if (!home.transferFrom(owner, address(this), terms.value)) {
            rejectUnless(home.approves(owner, terms.value), Why.NotApproved);
            refuse(State.Busy, uint8(Why.Refused));
        }
        rejectUnless(home.ownerOf(terms.value) == address(this), Why.Inexact);
    }

    function reserve(Token memory token, Vault storage vault, uint128 value, bytes calldata claims) private {
        uint256 free = vault.deposited - vault.withdrawn - vault.leaving;
        if (free < value) refuseShort(value - free, vault.leaving + vault.arriving, claims);
        vault.leaving += value;
        // The token's issuer may have taken some of the vault, and may give that back. Every open hold must still be able to end.
        uint256 promised = vault.leaving + vault.arriving + vault.passing;
        if (token.home.balanceOf(address(this)) / 10 ** token.zeros < promised) refuse(State.Busy, uint8(Why.Refused));
    }

    /// A shortfall is final only if no ending of other deals' holds would cover it.
    function refuseShort(uint256 lacking, uint256 awaited, bytes calldata claims) private view {
        rejectUnless(lacking + tiedUp(claims) <= awaited, Why.Short);
        refuse(State.Busy, uint8(Why.Awaited));
    }

    /// A try that was asked for in parallel may not be held yet, and then ties nothing up.
    function tiedUp(bytes calldata claims) private view returns (uint256 sum) {
        for (uint256 from; from < claims.length; from += CLAIM_BYTES) {
            if (isHeld(bytes16(claims[from:]))) sum += uint64(bytes8(claims[from + 16:]));
        }
    }

    function rejectUnless(bool sound, Why why) private pure {
        if (!sound) refuse(State.Rejected, uint8(why));
    }

    function decode(bytes calldata terms) private pure returns (Terms memory) {
        return Terms({
            act: Act(uint8(terms[0])),
            token: bytes16(terms[1:17]),
            member: bytes16(terms[17:33]),
            payer: address(bytes20(terms[33:53])),
            payee: address(bytes20(terms[53:73])),
            value: uint256(bytes32(terms[73:105]))
        });
    }
}
