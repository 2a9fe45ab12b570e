// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

/// Gives a contract an authority that can act only after it has said what it will do, and a delay has passed. Whoever objects has
/// that long to take their assets out, and to withdraw their approvals.
abstract contract Delayed {
    error NotAuthority();
    error NotDue();
    error NotAnnounced();
    error BadAuthority();

    event Announced(bytes change, uint256 due);
    event Enacted(bytes change);

    uint256 private constant LONGEST_DELAY = 365 days;

    uint256 public immutable delay;
    address public authority;
    /// The one change that is waiting: a call to this contract.
    bytes public announced;
    uint256 public due;

    constructor(address authority_, uint256 delay_) {
        require(authority_ != address(0) && 0 < delay_ && delay_ <= LONGEST_DELAY, BadAuthority());
        (authority, delay) = (authority_, delay_);
    }

    /// For a function that only this contract may call, as it does when it enacts a change.
    modifier bySelf() {
        require(msg.sender == address(this), NotAnnounced());
        _;
    }

    /// Replaces the change that is waiting, and starts the delay again. An empty change calls it off.
    function announce(bytes calldata change) external {
        require(msg.sender == authority, NotAuthority());
        (announced, due) = (change, change.length == 0 ? 0 : block.timestamp + delay);
        emit Announced(change, due);
    }

    /// Anyone may enact a change that is due.
    function enact() public virtual {
        require(due != 0 && block.timestamp >= due, NotDue());
        bytes memory change = announced;
        delete announced;
        delete due;
        (bool done, bytes memory why) = address(this).call(change);
        if (!done) {
            assembly ("memory-safe") {
                revert(add(why, 32), mload(why))
            }
        }
        emit Enacted(change);
    }

    function setAuthority(address next) external bySelf {
        require(next != address(0), BadAuthority());
        authority = next;
    }
}
