package rule

// AnswersFitAskers has a query state the format of the program that asks. Its answer has no later field, and a witness of an
// earlier format is not believed about what it does not check.
const AnswersFitAskers Rule = 8
